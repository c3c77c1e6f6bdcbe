//! Results that the reader has kept, and whose proofs a power cut has taken from the recording.

use anyhow::{Context, Result};
use tickproof_client::{Client, Cursor, Event, FeedFile, RecordFile, Start};

use super::Args;
use crate::connect::UNRECORDED;
use crate::show::notice;

/// Records the results from the recording's last to each `--after`, and prints none. They are a part of their own, so
/// that the run's first results are whole windows as ever. `heir` learns of any key that is retired meanwhile.
pub async fn record(args: &Args, file: &FeedFile, record: &mut RecordFile, heir: &mut Client) -> Result<()> {
    let mut places = Cursor::new(&file.feed, &args.queries)?;
    for query in args.after.iter().map(|kept| kept.query) {
        let start = record.start(&file.feed, &args.queries[query]);
        start.into_iter().for_each(|epoch| _ = places.anchor(query, epoch));
        let last = record.last_result(&file.feed, &args.queries[query]);
        last.into_iter().for_each(|epoch| places.advance(query, epoch));
    }
    let lacks_one = |places: &Cursor, query: usize| {
        let kept = args.after.iter().rfind(|kept| kept.query == query);
        places.next_epoch(query).zip(kept).is_some_and(|(next, kept)| next <= kept.epoch)
    };
    if !(0..args.queries.len()).any(|query| lacks_one(&places, query)) {
        return Ok(());
    }
    errln!("the recording ends before --after, so the results between are recorded first");
    let mut client = args.connect.client(file, true)?;
    for (query, text) in args.queries.iter().enumerate() {
        // Each takes its number, even if it lacks nothing.
        let id = client.subscribe_from(text, places.start(query, Start::Now))?;
        if !lacks_one(&places, query) {
            client.unsubscribe(id);
        }
    }
    while let Some(event) = client.next().await {
        match &event {
            Event::Result { query, answer, .. } | Event::Unchanged { query, answer, .. } => {
                record.append(&client.take_recording()).context(UNRECORDED)?;
                places.pass(query.0 as usize, answer);
                if !lacks_one(&places, query.0 as usize) {
                    client.unsubscribe(*query);
                }
            }
            Event::Ended { .. } => {
                errln!("the recording keeps a gap: {}", notice(&event).unwrap_or_default())
            }
            Event::Unreachable { .. } => errln!("{}", notice(&event).unwrap_or_default()),
            _ => {}
        }
    }
    heir.learn(client.knowledge());
    Ok(())
}
