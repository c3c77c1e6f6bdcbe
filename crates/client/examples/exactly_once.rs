//! Counts copper's trades, each once however often it is killed and run again:
//! `cargo run -p tickproof-client --example exactly_once -- D/feed.toml STATE`.
//!
//! The total and the cursor are stored in one step. A database's transaction would do as well.

use std::error::Error;
use std::path::Path;

use serde_json::{Value, json};
use tickproof_client::{Client, Content, Cursor, Event, Start, load_feed};
use tickproof_disk::SoleFile;

const QUERY: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 10s";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, feed, state] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give the paths of feed.toml and of a file for the state".into());
    };
    count(feed.as_ref(), state.as_ref()).await
}

/// Goes on from what `state` holds, for ever.
pub async fn count(feed: &Path, state: &Path) -> Result<(), Box<dyn Error>> {
    let (mut file, mut state) = (load_feed(feed)?, SoleFile::open(state)?);
    let (mut trades, mut cursor) = (0, Cursor::new(&file.feed, &[QUERY])?);
    if let stored @ [_, ..] = &state.read()?[..] {
        let stored: Value = serde_json::from_slice(stored)?;
        trades = stored["trades"].as_u64().ok_or("the state is damaged")?;
        cursor = Cursor::resume(stored["cursor"].to_string().as_bytes(), &file.feed, &[QUERY])?;
    }
    file.lowest_serial = file.lowest_serial.max(cursor.lowest_serial());
    let mut client = Client::new(&file);
    client.subscribe_from(QUERY, cursor.start(0, Start::Now))?;

    while let Some(event) = client.next().await {
        match event {
            Event::Started { first, .. } => _ = cursor.anchor(0, first),
            Event::Unchanged { answer, .. } => cursor.pass(0, &answer),
            Event::Result { answer, .. } => {
                if let Content::Trades(change) = answer.content() {
                    let repeated = cursor.overlap(0, &answer).map_or(0, |overlap| overlap.repeated);
                    trades += change.added[repeated..].len() as u64;
                }
                cursor.pass(0, &answer);
            }
            Event::Rewritten { .. } => {
                return Err("the count has trades that the exchange has given up".into());
            }
            _ => continue,
        }
        cursor.retire_keys(client.lowest_serial());
        state.replace(json!({ "trades": trades, "cursor": cursor }).to_string().as_bytes())?;
        println!("{trades} trades");
    }
    Ok(())
}
