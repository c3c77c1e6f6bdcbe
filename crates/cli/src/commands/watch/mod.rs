//! `tickproof watch`: subscribes, and prints verified results.

mod bookmark;
mod display;
mod pipe;
mod printed;
mod tail;
mod unproven;
mod writers;

use std::future::poll_fn;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::pin::pin;
use std::task::Poll;

use anyhow::{Context, Result, bail};
use futures_util::{FutureExt, StreamExt};
use tickproof_client::{Client, Cursor, Epoch, Event, First, RecordFile, Start, start_of};

use self::bookmark::Bookmark;
use self::display::Display;
use self::pipe::Step;
use crate::connect::{self, UNRECORDED, start_recording};
use crate::exit::{BadInput, Interrupted, bad_input};
use crate::output;
use crate::signals::{self, Stopping};

/// Subscribe to queries and print their verified results
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tickproof watch --feed D/feed.toml \"SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m\"
  tickproof watch --feed D/feed.toml --json \"SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s\"")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// The first result: an epoch, `newest`, or when its window ends, as 2027-01-05T13:00:00Z or in Unix nanoseconds
    #[arg(long, value_name = "EPOCH|TIME")]
    from: Option<First>,
    /// Save the place in this file, and resume from it if it exists
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// The last result that the reader kept of a query, as 0=41. Resumes after it, whatever --cursor or --from says
    #[arg(long, value_name = "QUERY=EPOCH", value_parser = kept_result)]
    after: Vec<(usize, Epoch)>,
    /// End after this many results of each query
    #[arg(long, value_name = "N")]
    count: Option<NonZeroU64>,
    /// Write the proofs to this file, for `tickproof verify`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// The queries, each in quotes
    #[arg(required = true, value_name = "QUERY")]
    queries: Vec<String>,
}

fn kept_result(text: &str) -> Result<(usize, Epoch), &'static str> {
    let numbers = || {
        let (query, epoch) = text.split_once('=')?;
        Some((query.parse().ok()?, Epoch(epoch.parse().ok()?)))
    };
    numbers().ok_or("expected a query's number, counted from 0, and an epoch, as 0=41")
}

struct Watch {
    client: Client,
    display: Display,
    /// The place after the last result, with or without a file for it.
    cursor: Cursor,
    bookmark: Option<Bookmark>,
    record: Option<RecordFile>,
    /// How many results each query still owes.
    owed: Vec<u64>,
    ended: usize,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let has_cursor = args.cursor.is_some();
    let unblock = move |_: &Stopping| _ = has_cursor.then(pipe::unblock);
    let mut stopped = pin!(signals::or_exit(|| Ok(signals::stop_or_hang_up()?.inspect(unblock)))?);
    let _in_use = args.cursor.is_none().then(writers::show_use);
    let mut watch = tokio::select! {
        biased;
        watch = Watch::new(&args) => watch?,
        _ = &mut stopped => bail!(Interrupted),
    };
    let mut interrupted = watch.follow(stopped).await;
    if let Some(bookmark) = &mut watch.bookmark {
        interrupted = bookmark.part_from_reader(interrupted).await;
    }
    let interrupted = interrupted?.is_some();
    watch.display.refresh()?;
    watch.record.as_ref().map(RecordFile::sync).transpose().context(UNRECORDED)?;
    watch.bookmark.map(Bookmark::close).transpose()?;
    if watch.ended > 0 {
        bail!("no relay would serve {} of the {} queries", watch.ended, args.queries.len());
    }
    if interrupted && args.count.is_some() { Err(Interrupted.into()) } else { Ok(()) }
}

/// The next event. The client wakes at least twice a second meanwhile, and the cursor keeps up each time.
async fn next(client: &mut Client, bookmark: &mut Option<Bookmark>) -> Result<Option<Event>> {
    if let Some(bookmark) = bookmark {
        bookmark.follow_reader(None).await?;
    }
    poll_fn(|context| {
        let event = client.poll_next_unpin(context);
        bookmark.iter_mut().try_for_each(|bookmark| bookmark.keep_up(client.lowest_serial()))?;
        Poll::map(event, Ok)
    })
    .await
}

impl Watch {
    /// Checks all input before it touches a file.
    async fn new(args: &Args) -> Result<Self> {
        let mut file = args.connect.feed_file()?;
        let mut cursor = Cursor::new(&file.feed, &args.queries).map_err(bad_input)?;
        if let Some((query, _)) = args.after.iter().find(|(query, _)| *query >= args.queries.len()) {
            bail!(BadInput(format!("--after: there is no query {query}; queries count from 0")));
        }
        let from = args.from.map_or(Ok(Start::Now), |from| start_of(from, &file.feed));
        let from = from.map_err(|error| BadInput(format!("--from: {error}")))?;
        let open = |path| Bookmark::open(path, &file.feed, &args.queries, args.count.is_some());
        let mut bookmark = args.cursor.as_deref().map(open).transpose()?;
        file.lowest_serial =
            file.lowest_serial.max(bookmark.as_ref().map_or(0, |at| at.cursor().lowest_serial()));
        let mut client = args.connect.client(&file, args.record.is_some())?;
        let resumes = bookmark.as_ref().is_some_and(Bookmark::resumes) || !args.after.is_empty();
        let mut record = None;
        if let Some(path) = &args.record {
            let mut opened = match &mut bookmark {
                Some(bookmark) => bookmark.open_recording(path, &file.feed, resumes),
                None => RecordFile::open(path, &file.feed, resumes),
            };
            if let Ok(record) = &mut opened {
                unproven::record(args, &file, record, &mut client).await?;
            }
            record = Some(start_recording(path, opened, &mut client)?);
        }

        let overrule = |cursor: &mut Cursor| {
            args.after.iter().for_each(|(query, epoch)| cursor.advance(*query, *epoch));
            (0..args.queries.len()).for_each(|query| _ = cursor.start(query, from));
        };
        match &mut bookmark {
            Some(bookmark) => {
                bookmark.recover(&args.queries, overrule)?;
                cursor = bookmark.cursor().clone();
            }
            None => overrule(&mut cursor),
        }
        let mut display = Display::new(args.json, &args.queries);
        for (number, query) in args.queries.iter().enumerate() {
            client.subscribe_from(query, cursor.start(number, from)).map_err(bad_input)?;
            if cursor.is_answered(number) {
                errln!("query {number} has had its one result");
                display.finish(number);
            }
        }
        let owed = vec![args.count.map_or(u64::MAX, NonZeroU64::get); args.queries.len()];
        Ok(Self { client, display, cursor, bookmark, record, owed, ended: 0 })
    }

    /// Delivers events until there are no more, or it is `stopped`. Returns how it was.
    async fn follow(
        &mut self,
        mut stopped: impl Future<Output = Stopping> + Unpin,
    ) -> Result<Option<Stopping>> {
        loop {
            tokio::select! {
                biased;
                stopping = &mut stopped => return Ok(Some(stopping)),
                () = self.display.wants_refresh() => self.display.refresh()?,
                event = next(&mut self.client, &mut self.bookmark) => match event? {
                    Some(event) => self.deliver(event)?,
                    None => return Ok(None),
                },
            }
        }
    }

    /// A result's proof is written before it, and the cursor moves after it. So a kill at any line skips nothing.
    fn deliver(&mut self, event: Event) -> Result<()> {
        self.account(&event);
        match &event {
            Event::Started { query, first } => {
                self.bookmark.iter_mut().try_for_each(|bookmark| bookmark.anchor(query.0 as usize, *first))
            }
            Event::Result { query, answer, .. } => {
                if let Some(record) = &mut self.record {
                    record.append(&self.client.take_recording()).context(UNRECORDED)?;
                }
                let (query, epoch) = (query.0 as usize, answer.epoch());
                let (overlap, after) =
                    (self.cursor.overlap(query, answer), self.cursor.place_after(query, answer));
                self.cursor.seek(query, after);
                self.bookmark.iter_mut().try_for_each(Bookmark::prepare)?;
                let announce =
                    |text: &[u8]| self.bookmark.iter_mut().try_for_each(|it| it.announce(query, epoch, text));
                let text = self.display.show(event, overlap, &self.client, announce)?;
                if self.owed[query] == 0 || self.cursor.is_answered(query) {
                    self.display.finish(query);
                }
                self.print(&text, Some((query, after)))
            }
            _ => {
                let text = self.display.show(event, None, &self.client, |_| Ok(()))?;
                self.print(&text, None)
            }
        }
    }

    fn print(&mut self, text: &[u8], after: Option<Step>) -> Result<()> {
        match &mut self.bookmark {
            Some(bookmark) => bookmark.print(text, after, self.client.lowest_serial()),
            None => Ok(output::print(text)?),
        }
    }

    fn account(&mut self, event: &Event) {
        match event {
            Event::Result { query, .. } => {
                let owed = &mut self.owed[query.0 as usize];
                *owed -= 1;
                if *owed == 0 {
                    self.client.unsubscribe(*query);
                }
            }
            Event::Ended { .. } => self.ended += 1,
            _ => {}
        }
    }
}
