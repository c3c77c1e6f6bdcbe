//! `tickproof watch`: subscribes, and prints verified results.

mod bookmark;
mod display;
mod exec;
mod owned;
mod pauses;
mod pipe;
mod printed;
mod tail;
mod unproven;
mod upgrade;

use std::future::{poll_fn, ready};
use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::task::Poll;

use anyhow::{Context, Result, bail};
use futures_util::{FutureExt, StreamExt};
use tickproof_client::{
    Client, Cursor, Epoch, Event, First, History, Overlap, QueryId, RecordFile, Start, start_of,
};
use tickproof_ops::Backlog;

use self::bookmark::{Bookmark, Step};
use self::display::Display;
use self::exec::Exec;
use self::owned::OwnedOutput;
use self::pauses::Pauses;
use self::pipe::Opening;
use crate::connect::{self, UNRECORDED, start_recording};
use crate::exit::{BadInput, Interrupted, bad_input};
use crate::{output, signals};

/// Subscribe to queries and print their verified results
#[derive(clap::Args)]
#[command(after_help = "SIGUSR1 pauses the queries, and SIGUSR2 resumes them.

Examples:
  tickproof watch --feed D/feed.toml \"SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m\"
  tickproof watch --feed D/feed.toml --json \"SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s\"
  tickproof watch --feed D/feed.toml --json --cursor place --exec ./store.py \"SELECT * FROM trades WINDOW 1s\"")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// The first result: an epoch, `newest`, or when its window ends, as 2027-01-05T13:00:00Z or in Unix nanoseconds
    #[arg(long, value_name = "EPOCH|TIME")]
    from: Option<First>,
    /// Save the place in this file, and resume from it if it exists. Results must then go to a file, a terminal or --exec
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Append the results to this file, and open it again on SIGHUP, so that it can be rotated by renaming
    #[arg(long, value_name = "FILE", conflicts_with = "exec")]
    output: Option<PathBuf>,
    /// Give the waiting results to this shell command's standard input, again and again. Exit code 0 acknowledges them
    #[arg(long, value_name = "CMD", value_parser = shell_command)]
    exec: Option<String>,
    /// The last result that the reader kept of a query, as 0=41, or as 0=41@1 with its `history` or else its timeline. Resumes after it, whatever --cursor or --from says
    #[arg(long, value_name = "QUERY=EPOCH[@HISTORY]", value_parser = kept_result)]
    after: Vec<Kept>,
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

/// What `--after` says of one query.
#[derive(Clone, Copy)]
struct Kept {
    query: usize,
    epoch: Epoch,
    history: Option<History>,
}

fn kept_result(text: &str) -> Result<Kept, &'static str> {
    let numbers = || {
        let (query, epoch) = text.split_once('=')?;
        let (epoch, history) = match epoch.split_once('@') {
            Some((epoch, history)) => (epoch, Some(history.parse().ok()?)),
            None => (epoch, None),
        };
        Some(Kept { query: query.parse().ok()?, epoch: Epoch(epoch.parse().ok()?), history })
    };
    numbers().ok_or(
        "expected a query's number, counted from 0, and an epoch, as 0=41, or as 0=41@1 with a history or a timeline",
    )
}

/// An unset variable gives an empty command, which would acknowledge every result.
fn shell_command(text: &str) -> Result<String, &'static str> {
    if text.trim().is_empty() { Err("expected a command") } else { Ok(text.into()) }
}

/// An event that the client has handed over, and that the reader has yet to get.
struct Taken {
    event: Event,
    overlap: Option<Overlap>,
    /// For a result, the place after it.
    after: Option<Step>,
}

struct Watch {
    client: Client,
    pauses: Pauses,
    display: Display,
    output: Option<OwnedOutput>,
    backlog: Option<Backlog>,
    /// With the event for it, until something has been printed.
    opening: Option<(Opening, Event)>,
    /// The place after the last result, with or without a file for it.
    cursor: Cursor,
    bookmark: Option<Bookmark>,
    record: Option<RecordFile>,
    /// The proofs of the results that have been taken and not handed out.
    unrecorded: Vec<u8>,
    /// How many results each query still owes.
    owed: Vec<u64>,
    ended: usize,
    has_results: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let mut stopped = match (&args.exec, &args.output) {
        (Some(_), _) => signals::stop_or_hang_up()?.boxed_local(),
        (None, Some(_)) => signals::stop_or_exit()?.boxed_local(),
        (None, None) => signals::or_exit(signals::stop_or_hang_up)?.boxed_local(),
    };
    let mut watch = tokio::select! {
        biased;
        watch = Watch::new(&args) => watch?,
        () = &mut stopped => bail!(Interrupted),
    };
    let interrupted = match &args.exec {
        Some(command) => {
            watch.feed(Exec::new(command, watch.bookmark.as_ref().map(Bookmark::batch_path)), stopped).await?
        }
        None => watch.print_all(&args, stopped).await?,
    };
    watch.display.refresh()?;
    // A recording that is to be resumed ends at the cursor, and none may leave out proofs and go on.
    let is_done = interrupted && watch.bookmark.is_some() || !watch.unrecorded.is_empty();
    if let Some(record) = watch.record.as_mut().filter(|_| watch.has_results && !is_done) {
        // `ON CHANGE` may have held back results since the last event.
        record.append(&watch.client.take_recording()).context(UNRECORDED)?;
    }
    watch.record.iter().try_for_each(RecordFile::sync).context(UNRECORDED)?;
    watch.bookmark.iter_mut().try_for_each(Bookmark::close)?;
    if watch.ended > 0 {
        bail!("no relay would serve {} of the {} queries", watch.ended, args.queries.len());
    }
    if interrupted && args.count.is_some() { Err(Interrupted.into()) } else { Ok(()) }
}

/// The next event. The client wakes at least twice a second meanwhile, and the cursor and the backlog keep up each time.
async fn next(
    client: &mut Client,
    pauses: &mut Pauses,
    bookmark: &mut Option<Bookmark>,
    backlog: &mut Option<Backlog>,
) -> Result<Option<Event>> {
    poll_fn(|context| {
        pauses.poll(client, context);
        let event = client.poll_next_unpin(context);
        bookmark.iter_mut().try_for_each(|bookmark| bookmark.keep_up(client.lowest_serial()))?;
        // The next result may be a day away, and by then any copy of a truncated output may be gone.
        bookmark
            .iter_mut()
            .filter(|_| event.is_pending())
            .try_for_each(|bookmark| bookmark.check_output(0))?;
        backlog.iter_mut().for_each(|backlog| backlog.look(io::stdout()));
        Poll::map(event, Ok)
    })
    .await
}

fn fresh_epoch(event: &Event) -> Option<Epoch> {
    match event {
        Event::Result { answer, fresh: true, .. } | Event::Unchanged { answer, fresh: true, .. } => {
            Some(answer.epoch())
        }
        _ => None,
    }
}

impl Watch {
    /// Checks all input before it touches a file.
    async fn new(args: &Args) -> Result<Self> {
        let pauses = Pauses::new(args.queries.len())?;
        let mut file = args.connect.feed_file()?;
        let mut cursor = Cursor::new(&file.feed, &args.queries).map_err(bad_input)?;
        if let Some(Kept { query, .. }) = args.after.iter().find(|kept| kept.query >= args.queries.len()) {
            bail!(BadInput(format!("--after: there is no query {query}; queries count from 0")));
        }
        for kept in &args.after {
            start_of(First::Epoch(kept.epoch), &file.feed).map_err(|_| {
                BadInput(format!("--after: {} looks like a time; give the result's epoch", kept.epoch))
            })?;
        }
        let from = args.from.map_or(Ok(Start::Now), |from| start_of(from, &file.feed));
        let from = from.map_err(|error| BadInput(format!("--from: {error}")))?;
        if args.record.is_some() {
            let flag = if args.from.is_some() { "--from" } else { "--record" };
            cursor.check_recordable(from).map_err(|error| BadInput(format!("{flag}: {error}")))?;
        }
        let own = |path| OwnedOutput::open(path, args.cursor.is_some());
        let output = args.output.as_deref().map(own).transpose()?;
        let open = |path| Bookmark::open(path, &file.feed, args);
        let mut bookmark = args.cursor.as_deref().map(open).transpose()?;
        if let Some(batch) = bookmark.as_ref().map(Bookmark::batch_path) {
            exec::await_earlier(&batch)
                .await
                .with_context(|| format!("cannot remove {}", batch.display()))?;
        }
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
            for &Kept { query, epoch, history } in &args.after {
                cursor.seek(query, cursor.place_after_kept(query, epoch, history));
            }
            (0..args.queries.len()).for_each(|query| _ = cursor.start(query, from));
        };
        match &mut bookmark {
            Some(bookmark) => {
                bookmark.recover(args, overrule)?;
                cursor = bookmark.cursor().clone();
            }
            None => overrule(&mut cursor),
        }
        let run = bookmark.as_ref().and_then(Bookmark::run);
        if record.is_some() && run.is_some() {
            // The cursor must pass all that is recorded, or no later run would tell of its loss.
            client.report_every_unchanged();
        }
        let mut display = Display::new(args, run);
        for (number, query) in args.queries.iter().enumerate() {
            client.subscribe_from(query, cursor.start(number, from)).map_err(bad_input)?;
            if cursor.is_answered(number) {
                errln!("query {number} has had its one result");
                display.finish(number);
            }
        }
        output.iter().try_for_each(OwnedOutput::end_torn_line)?;
        let owed = vec![args.count.map_or(u64::MAX, NonZeroU64::get); args.queries.len()];
        let placed =
            (0..).zip(cursor.next_epochs()).find_map(|(query, first)| Some((QueryId(query), first?)));
        let opening = placed.map(|(query, first)| (Opening::choose(args), Event::Started { query, first }));
        Ok(Self {
            client,
            pauses,
            display,
            output,
            backlog: Backlog::new(io::stdout()),
            opening,
            cursor,
            bookmark,
            record,
            unrecorded: Vec::new(),
            owed,
            ended: 0,
            has_results: false,
        })
    }

    /// Prints events until there are no more, or it is `stopped`. Returns whether it was.
    async fn print_all(
        &mut self,
        args: &Args,
        mut stopped: impl Future<Output = ()> + Unpin,
    ) -> Result<bool> {
        loop {
            tokio::select! {
                biased;
                () = &mut stopped => return Ok(true),
                Some(()) = OwnedOutput::hung_up(&mut self.output) => self.rotate(args)?,
                () = self.display.wants_refresh() => self.display.refresh()?,
                event = next(&mut self.client, &mut self.pauses, &mut self.bookmark, &mut self.backlog) => match event? {
                    Some(event) => {
                        let Some(taken) = self.take(event)? else { continue };
                        self.record()?;
                        let is_stopped = tokio::select! {
                            biased;
                            () = self.await_reader(&taken.event) => false,
                            () = &mut stopped => true,
                        };
                        self.print(taken, is_stopped)?;
                        if is_stopped {
                            return Ok(true);
                        }
                    }
                    None => return Ok(false),
                },
            }
        }
    }

    /// The cursor stands alone between the two files, so a crash at any line needs only the one that it names.
    fn rotate(&mut self, args: &Args) -> Result<()> {
        self.bookmark.iter_mut().try_for_each(Bookmark::close)?;
        self.output.iter_mut().try_for_each(OwnedOutput::reopen)?;
        self.bookmark.iter_mut().try_for_each(|bookmark| bookmark.reopen(args))
    }

    /// Holds a fresh result back while its reader has stopped, so that it is judged when that reader can take it.
    async fn await_reader(&mut self, event: &Event) {
        if let Some((backlog, epoch)) = self.backlog.as_mut().zip(fresh_epoch(event)) {
            backlog.wait(io::stdout(), |lag| self.client.ages().stays_fresh(epoch, lag)).await;
        }
    }

    /// Like [`Self::print_all`], but gives them to a command.
    async fn feed(
        &mut self,
        mut exec: Exec<'_>,
        mut stopped: impl Future<Output = ()> + Unpin,
    ) -> Result<bool> {
        let mut has_more = true;
        while has_more || exec.has_waiting() || exec.is_running() {
            let (is_running, takes, has_waiting) =
                (exec.is_running(), has_more && exec.has_room(), exec.has_waiting());
            tokio::select! {
                biased;
                () = &mut stopped => return self.await_last(exec).await.map(|()| true),
                steps = exec.finish(), if is_running => self.acknowledge(steps?)?,
                event = next(&mut self.client, &mut self.pauses, &mut self.bookmark, &mut self.backlog), if takes => match event? {
                    Some(event) => self.take(event)?.into_iter().for_each(|taken| exec.push(taken)),
                    None => has_more = false,
                },
                () = ready(()), if has_waiting && !is_running => {
                    self.bookmark.iter_mut().try_for_each(|bookmark| bookmark.hand_out(exec.waiting()))?;
                    self.record()?;
                    let unshown = exec.start(|batch| self.display.show_batch(batch, &self.client))?;
                    self.display.aged().for_each(|query| self.client.note_aged(query));
                    self.acknowledge(unshown)?
                }
            }
        }
        Ok(false)
    }

    /// Lets a running command finish, so that a stop repeats nothing. A second signal ends the wait.
    async fn await_last(&mut self, mut exec: Exec<'_>) -> Result<()> {
        let again = signals::stop()?;
        if exec.is_running() {
            errln!("waiting for the command of --exec; a second signal leaves its results unacknowledged");
        }
        tokio::select! {
            biased;
            steps = exec.finish() => self.acknowledge(steps.context(Interrupted)?),
            () = again => bail!(Interrupted),
        }
    }

    /// A result's proof is written before the reader gets it, and the cursor moves after that. So a kill at any line
    /// skips nothing. It is not written while the result waits for a command, or no later run would tell of its loss.
    fn record(&mut self) -> Result<()> {
        let proofs = std::mem::take(&mut self.unrecorded);
        self.record.iter_mut().try_for_each(|record| record.append(&proofs)).context(UNRECORDED)
    }

    fn take(&mut self, event: Event) -> Result<Option<Taken>> {
        self.account(&event);
        match &event {
            Event::Started { query, first } => {
                self.bookmark
                    .iter_mut()
                    .try_for_each(|bookmark| bookmark.anchor(query.0 as usize, *first))?;
                Ok(None)
            }
            Event::Result { query, answer, .. } | Event::Unchanged { query, answer, .. } => {
                self.unrecorded.extend(self.client.take_recording());
                let query = query.0 as usize;
                let (overlap, after) =
                    (self.cursor.overlap(query, answer), self.cursor.place_after(query, answer));
                self.cursor.seek(query, after);
                Ok(Some(Taken { event, overlap, after: Some((query, after)) }))
            }
            _ => Ok(Some(Taken { event, overlap: None, after: None })),
        }
    }

    fn print(&mut self, Taken { event, overlap, after }: Taken, is_unread: bool) -> Result<()> {
        self.bookmark.iter_mut().try_for_each(|bookmark| bookmark.prepare(&event))?;
        let is_result = matches!(event, Event::Result { .. });
        let must_last = matches!(event, Event::Rewritten { .. });
        let will_age =
            |(backlog, epoch): (&Backlog, _)| !self.client.ages().stays_fresh(epoch, backlog.lag());
        let is_late = is_unread || self.backlog.as_ref().zip(fresh_epoch(&event)).is_some_and(will_age);
        let is_fresh = !is_late && fresh_epoch(&event).is_some();
        let text = match is_late {
            true => self.display.show_late(event, overlap, &self.client),
            false => self.display.show(event, overlap, &self.client),
        };
        if let Some((opening, started)) = self.opening.take_if(|_| !text.is_empty())
            && opening.is_due_before(&text)
        {
            output::print(&self.display.show(started, None, &self.client))?;
        }
        self.backlog.iter_mut().filter(|_| is_fresh).for_each(|backlog| backlog.note_fresh(text.len()));
        self.backlog.iter_mut().for_each(|backlog| backlog.note_write(text.len()));
        self.bookmark.iter_mut().try_for_each(Bookmark::end_line)?;
        output::print(&text)?;
        self.display.aged().for_each(|query| self.client.note_aged(query));
        self.bookmark.iter_mut().try_for_each(|bookmark| bookmark.check_output(text.len()))?;
        self.bookmark.iter_mut().filter(|_| must_last).for_each(Bookmark::sync_before_next);
        let Some(step @ (query, _)) = after else { return Ok(()) };
        if self.owed[query] == 0 || self.cursor.is_answered(query) {
            self.display.finish(query);
        }
        self.bookmark
            .iter_mut()
            .try_for_each(|bookmark| bookmark.printed(step, is_result, self.client.lowest_serial()))
    }

    fn acknowledge(&mut self, steps: Vec<Step>) -> Result<()> {
        self.bookmark.as_mut().map_or(Ok(()), |bookmark| bookmark.acknowledge(steps))
    }

    fn account(&mut self, event: &Event) {
        match event {
            Event::Result { query, .. } => {
                let owed = &mut self.owed[query.0 as usize];
                (*owed, self.has_results) = (*owed - 1, true);
                if *owed == 0 {
                    self.client.unsubscribe(*query);
                }
            }
            Event::Ended { .. } => self.ended += 1,
            _ => {}
        }
    }
}
