//! Takes results and does nothing with them, for `python/benchmarks/clients.py` to time:
//! `drain FEED FIRST_EPOCH RESULTS QUERY...`. It prints how many rows and trades they had.

use std::error::Error;

use tickproof_client::{Client, Content, Epoch, Event, Start, load_feed};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, feed, first, count, queries @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err(
            "give a feed file, a first epoch, a count of results for each query, and the queries".into()
        );
    };
    let mut client = Client::new(&load_feed(feed)?);
    for query in queries {
        client.subscribe_from(query, Start::At(Epoch(first.parse()?)))?;
    }
    let (mut owed, mut rows) = (vec![count.parse::<u64>()?; queries.len()], 0);
    while let Some(event) = client.next().await {
        let Event::Result { query, answer, .. } = event else { continue };
        rows += match answer.content() {
            Content::Rows(rows) => rows.iter().len(),
            Content::Trades(change) => change.added.len(),
        };
        owed[query.0 as usize] -= 1;
        if owed[query.0 as usize] == 0 {
            client.unsubscribe(query);
        }
    }
    println!("{rows}");
    Ok(())
}
