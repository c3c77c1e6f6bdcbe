//! One publisher's connection to this node.

mod other_nodes;

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::Epoch;
use tickproof_publisher::link::{Incoming, Link, Outgoing};
use tickproof_publisher::protocol::{
    Batch, Evidence, Greeting, KEEPALIVE, MAX_BATCH_BYTES, Mode, Open, Proposal, Refusal, Reply, Summary,
    Update,
};
use tickproof_publisher::{Beginning, MAX_POSITION_BYTES, Note, Position, TradeBatch};
use tokio::time::{sleep, timeout};

use self::other_nodes::{LEADS, OtherNodes};
use crate::command::{Command, Outcome};
use crate::conversation::{End, TELL_EVERY, keep_told, until_safe};
use crate::ledger::{Change, MAX_LIVE_STREAMS, Opening};
use crate::listings::pacer::Pacer;
use crate::peer::GREETING_TIME;
use crate::recovery::lost_streams::{READING, until_restored};
use crate::shared::{Door, Shared};
use crate::{amending, custody, kinds};

/// A survey looks for each name among all streams, with the ledger locked.
const MAX_SURVEYED_NAMES: usize = 16;

/// How long a stream that another writer has opened is given to get its first rows, before a second start takes it over.
const HEAD_START: Duration = Duration::from_secs(1);

const SLOW: &str = "it leads, and its commits are slow";

pub(crate) async fn serve(shared: &Shared, publisher: u64, mut link: Link) {
    let refusal = match converse(shared, publisher, &mut link).await {
        Err(End::Dropped) => return,
        Err(End::Refused(reason)) => reason.into(),
        Err(End::RefusedAs(refusal)) => refusal,
    };
    tracing::info!(publisher, reason = refusal.reason, "refused a publisher");
    let farewell = async {
        link.outgoing.send(&Update::from(refusal)).await?;
        // Closing with rows unread would reset the connection, and could lose the reason.
        while link.incoming.receive::<()>().await.is_ok() {}
        io::Result::Ok(())
    };
    timeout(GREETING_TIME, farewell).await.ok();
}

async fn converse(shared: &Shared, publisher: u64, link: &mut Link) -> Result<Infallible, End> {
    let Greeting { open, survey, is_trial, amending, proposal, has_new_trades, extensions, .. } =
        timeout(GREETING_TIME, link.incoming.receive()).await.map_err(io::Error::from)??;
    if is_trial {
        return take_padding(shared, publisher, &mut link.incoming).await;
    }
    // A node that has not caught up may only be ignorant of the publisher.
    let counts = !shared.outlet.is_serving() || shared.ledger.lock().streams.is_admitted(publisher);
    let unanswered = counts.then(|| shared.consensus.reach.note_request(publisher));
    // A running stream has its seat before this node leads, and so before any that has yet to start.
    let is_running = open.mode == Mode::Reconnect && survey.is_none();
    let place = if is_running { shared.seats.take(publisher, &open) } else { shared.seats.wait(publisher) };
    let door = wait_to_lead(shared, &mut link.outgoing, place.is_some()).await?;
    if let Some(how) = amending {
        OtherNodes::of(shared).tell(&mut link.outgoing, LEADS).await?;
        tokio::select! {
            answered = amending::answer(shared, publisher, how, link) => answered?,
            () = door.rows.closed() => {}
        }
        return Err(End::Dropped);
    }
    keep_told(&mut link.outgoing, READING, until_restored(shared)).await?;
    if let Some(names) = survey {
        let lists_all = extensions.only_named.is_none();
        return answer_survey(shared, publisher, open, names, lists_all, proposal, link).await;
    }
    let (are_new, full) = (
        has_new_trades == Some(true),
        format!("this publisher has {MAX_LIVE_STREAMS} streams running already"),
    );
    let _seat = match shared.seats.take(publisher, &open) {
        Some(seat) => seat,
        None if place.is_some() => {
            keep_told(&mut link.outgoing, &full, shared.seats.queue(publisher, &open)).await?
        }
        None => {
            link.outgoing.send(&Reply::Waiting { reason: full, members: Vec::new() }).await?;
            return Err(End::Dropped);
        }
    };
    drop(place);
    let invalid = Mutex::new(None);
    let running = async {
        let members = OtherNodes::of(shared);
        if members != OtherNodes::default() {
            members.tell(&mut link.outgoing, LEADS).await?;
        }
        let (Summary { rows, fingerprint, trail }, last_seen_seq, position) =
            open_stream(shared, publisher, &open, are_new, link).await?;
        let (next_row, evidence) = (rows + 1, Evidence { trail, last_seen_seq });
        let mut opened = Update::from(Reply::Opened { next_row, fingerprint, evidence });
        opened.extensions.position = position;
        link.outgoing.send(&opened).await?;
        drop(unanswered);
        let reading = Mutex::new(Reading { next_row, arrived: None, busy_until: Instant::now() });
        let session = Session {
            shared,
            door: &door,
            publisher,
            writer: open.writer,
            invalid: &invalid,
            reading: &reading,
        };
        tokio::select! {
            end = session.take_rows(&mut link.incoming, are_new) => end,
            end = session.acknowledge(&mut link.outgoing, open.first_unseen_row.min(next_row), members) => end,
        }
    };
    tokio::select! {
        biased;
        () = door.rows.closed() => Err(End::Dropped),
        end = running => end,
    }
}

/// Counts what a publisher sends to try this node's line.
async fn take_padding(shared: &Shared, publisher: u64, incoming: &mut Incoming) -> Result<Infallible, End> {
    loop {
        let padding: Bytes = timeout(GREETING_TIME, incoming.receive()).await.map_err(io::Error::from)??;
        let is_admitted = shared.ledger.lock().streams.is_admitted(publisher);
        if !is_admitted || !shared.consensus.trials.take_padding(publisher, padding.len(), Instant::now()) {
            return Err(End::Dropped);
        }
    }
}

/// Keeps the publisher told why this node takes no trades, until it does. One that may not stay is told once.
async fn wait_to_lead(shared: &Shared, outgoing: &mut Outgoing, may_stay: bool) -> Result<Door, End> {
    let mut doors = shared.door.subscribe();
    loop {
        let door = doors.borrow_and_update().clone();
        let reason = match door {
            Ok(door) => return Ok(door),
            Err(reason) => shared.consensus.waiting().unwrap_or(reason),
        };
        OtherNodes::of(shared).tell(outgoing, &reason).await?;
        if !may_stay {
            return Err(End::Dropped);
        }
        timeout(TELL_EVERY, doors.changed()).await.ok();
    }
}

/// `open` reconnects a writer that never was. It changes nothing, but going through the log makes the answer current.
async fn answer_survey(
    shared: &Shared,
    publisher: u64,
    open: Open,
    mut names: Vec<String>,
    lists_all: bool,
    proposal: Option<Proposal>,
    link: &mut Link,
) -> Result<Infallible, End> {
    if names.len() > MAX_SURVEYED_NAMES {
        return Err(End::Refused("a survey asks for too many names".into()));
    }
    let turn = shared.seats.turn(publisher);
    let _turn =
        keep_told(&mut link.outgoing, "it leads, and answers this publisher's other runs first", turn)
            .await?;
    if shared.ledger.lock().streams.is_admitted(publisher) {
        let open = Open { stream: String::new(), mode: Mode::Reconnect, ..open };
        let commit = shared.consensus.commit(Command::Open { publisher, open, replaces: None });
        keep_told(&mut link.outgoing, SLOW, commit).await?.map_err(|_| End::Dropped)?;
    }
    let (listed, objection) = {
        let streams = &shared.ledger.lock().streams;
        let listed = streams
            .list(publisher, |name| lists_all || names.iter().any(|it| it == name))
            .map_err(End::Refused)?;
        names.retain(|name| streams.is_used(publisher, name));
        (listed, proposal.and_then(|proposal| streams.consider(publisher, &proposal).err()))
    };
    for stream in listed {
        link.outgoing.send(&Reply::Listed(stream)).await?;
    }
    link.outgoing.send(&Reply::Surveyed { used: Ok(names), unused: None, objection }).await?;
    Err(End::Dropped)
}

/// Returns the stream's rows, the sequence number of the last whose acknowledgement the publisher has, and the position. Going
/// through the log makes the answer current.
async fn open_stream(
    shared: &Shared,
    publisher: u64,
    open: &Open,
    are_new: bool,
    link: &mut Link,
) -> Result<(Summary, Option<u64>, Option<Position>), End> {
    let writer = || shared.ledger.lock().streams.writer_of(publisher, &open.stream);
    // Noted before the publisher shows that it is alive, so it replaces no writer that came after its death.
    let replaces = writer();
    if let Some(rival) = replaces.filter(|rival| *rival != open.writer && open.mode == Mode::New) {
        // Taking it over while its first rows are on their way would stop both runs.
        let is_empty = || shared.ledger.lock().streams.get(publisher, rival).is_ok_and(|it| it.next_row == 1);
        let head_start = timeout(HEAD_START, async {
            while is_empty() {
                sleep(KEEPALIVE).await;
            }
        });
        keep_told(&mut link.outgoing, "it leads, and another run is starting this stream", head_start)
            .await?
            .ok();
    }
    if open.mode != Mode::Reconnect {
        link.outgoing.send(&Reply::Repeat).await?;
        timeout(GREETING_TIME, link.incoming.receive::<Open>()).await.map_err(io::Error::from)??;
    }
    let command = match shared.ledger.lock().streams.may_open(publisher, open, are_new)? {
        Opening::As(mode) => Command::Open { publisher, open: Open { mode, ..open.clone() }, replaces },
        Opening::Inheriting(record) => {
            Command::Streams(Change::Inherit { publisher, writer: open.writer, record })
        }
    };
    let commit = shared.consensus.commit(command);
    let outcome = keep_told(&mut link.outgoing, SLOW, commit).await?;
    if let Outcome::Refused(reason) = outcome.map_err(|_| End::Dropped)? {
        return Err(if writer() == replaces { End::Refused(reason) } else { End::Dropped });
    }
    let (summary, last_seen_seq, position, epochs, last_epoch) = {
        let ledger = shared.ledger.lock();
        let stream = ledger.streams.get(publisher, open.writer).map_err(End::Refused)?;
        stream.admits(open.mode)?;
        let kept_from = stream.first_kept_row();
        if open.first_unseen_row < kept_from {
            return Err(Refusal::acks_gone(kept_from - 1).into());
        }
        if open.mode == Mode::Reconnect && open.first_unseen_row > stream.next_row {
            let (first, last) = (stream.next_row, open.first_unseen_row - 1);
            return Err(End::Refused(format!(
                "it acknowledged rows {first} to {last} and no longer has them, as after a restore from copies"
            )));
        }
        // An inherited stream has no acknowledgement.
        let last_epoch = stream.acks.back().map_or(ledger.open.epoch.0, |ack| ack.epoch);
        let place = ledger.streams.place(open.writer).cloned().unwrap_or_default();
        (
            ledger.streams.summary(open.writer),
            stream.seq_of(open.first_unseen_row.saturating_sub(1)),
            place.position,
            Vec::from_iter(stream.acks.iter().map(|ack| ack.epoch)),
            last_epoch.max(place.changed.unwrap_or_default().0),
        )
    };
    // A new writer takes the stream's rows as acknowledged, so they must be signed and safe first.
    if open.mode == Mode::Resume && (summary.rows > 0 || position.is_some()) {
        keep_told(&mut link.outgoing, SLOW, shared.outlet.until_announced(Epoch(last_epoch))).await?;
        until_safe(shared, &mut link.outgoing, [epochs, vec![last_epoch]].concat()).await?;
    }
    Ok((summary, last_seen_seq, position))
}

/// The first row of a batch that failed its check, and what was wrong.
type Invalid = Mutex<Option<(u64, String)>>;

/// Tells a stream that waits for its line from one that waits for the exchange, which a wider line would not help.
struct Reading {
    next_row: u64,
    /// When the batch arrived that is waiting to be taken.
    arrived: Option<Instant>,
    /// Runs ahead of the clock if batches wait for more than one part in [`Self::PARTS`] of the time.
    busy_until: Instant,
}

impl Reading {
    const PARTS: u32 = 4;

    /// The exchange holds the stream back while `busy_until` is further ahead than this.
    const SLACK: Duration = Duration::from_millis(200);

    /// The furthest ahead that it gets.
    const MEMORY: Duration = Duration::from_secs(2);

    fn note_taken(&mut self, arrived: Instant, next_row: u64) {
        let now = Instant::now();
        self.busy_until =
            (self.busy_until.max(arrived) + Self::PARTS * (now - arrived)).min(now + Self::MEMORY);
        (self.next_row, self.arrived) = (next_row, None);
    }

    /// The next row, unless the exchange holds the stream back.
    fn waits_for_line(&self) -> Option<u64> {
        let now = Instant::now();
        let waiting = self.arrived.map_or(Duration::ZERO, |arrived| Self::PARTS * (now - arrived));
        (self.busy_until.max(now) + waiting <= now + Self::SLACK).then_some(self.next_row)
    }
}

/// An open stream on one connection.
struct Session<'a> {
    shared: &'a Shared,
    door: &'a Door,
    publisher: u64,
    writer: u64,
    invalid: &'a Invalid,
    reading: &'a Mutex<Reading>,
}

impl Session<'_> {
    async fn take_rows(&self, incoming: &mut Incoming, are_new: bool) -> Result<Infallible, End> {
        let Self { shared, door, publisher, writer, invalid, reading } = *self;
        let mut pacer = Pacer::new(shared, publisher);
        loop {
            let Batch { rows, extensions } = incoming.receive().await?;
            let (note, is_first) =
                (extensions.note.unwrap_or_default(), rows.first_row == 1 && rows.count > 0);
            let (arrived, first_row) = (Instant::now(), rows.first_row);
            let next_row = first_row.saturating_add(rows.count.into());
            reading.lock().arrived = Some(arrived);
            let mut checked =
                if rows.trades.len() > MAX_BATCH_BYTES || note.position_bytes() > MAX_POSITION_BYTES {
                    Err("a batch is too large".into())
                } else {
                    rows.check().and_then(|irregular| kinds::admit(shared, &rows, irregular))
                };
            if checked.is_ok() {
                pacer.admit(&rows).await;
                let room = door.rows.reserve().await.map_err(|_| End::Dropped)?;
                // Nothing waits from here on, so of two streams that start together the second is compared with the first.
                if is_first {
                    let (first, ledger) = (Beginning::of(&rows), shared.ledger.lock());
                    checked = ledger
                        .streams
                        .begin(publisher, writer, first, are_new, &mut door.starting.lock())
                        .and(checked);
                }
                if let Ok(lanes) = checked {
                    room.send((writer, lanes, rows, note));
                }
            }
            if let Err(reason) = checked {
                // The stream's later batches are ignored, as they follow a gap.
                invalid.lock().get_or_insert((first_row, reason));
            }
            reading.lock().note_taken(arrived, next_row);
        }
    }

    /// Acknowledges from `row` on, as epochs become [safe](custody). A refusal comes only
    /// after the acknowledgement of every row before it.
    async fn acknowledge(
        &self,
        outgoing: &mut Outgoing,
        mut row: u64,
        mut told: OtherNodes,
    ) -> Result<Infallible, End> {
        // Later notes keep coming, so one is held on to until it is safe.
        let mut note = None::<(u64, Epoch)>;
        loop {
            let members = OtherNodes::of(self.shared);
            if members != told {
                members.tell(outgoing, LEADS).await?;
                told = members;
            }
            let (safe, end) = (&self.shared.recovery.custody, self.shared.outlet.announced());
            let changed = safe.changed();
            let (acks, safe_note, is_held) = {
                let ledger = self.shared.ledger.lock();
                let stream = ledger.streams.get(self.publisher, self.writer).map_err(End::Refused)?;
                let invalid = self.invalid.lock().clone();
                let refusal = stream.refusal.clone().map(|reason| (stream.next_row, reason)).or(invalid);
                if let Some((_, reason)) = refusal.filter(|(refused_row, _)| *refused_row <= row) {
                    return Err(End::Refused(reason));
                }
                // Its next opening is refused, with the reason.
                if row < stream.first_kept_row() {
                    return Err(End::Dropped);
                }
                if ledger.streams.is_fading(stream) {
                    // No stream expects row 0, so this adds nothing, and only counts as a use.
                    self.door
                        .rows
                        .try_send((self.writer, 0, TradeBatch::default().into_rows(0), Note::default()))
                        .ok();
                }
                let unsent = stream.acks.range(stream.acks.partition_point(|ack| ack.end_row() <= row)..);
                let acks =
                    Vec::from_iter(unsent.clone().take_while(|ack| safe.is_safe(Epoch(ack.epoch))).copied());
                let is_held = unsent.map(|ack| ack.epoch).nth(acks.len()).is_some_and(|epoch| epoch < end.0);
                let is_safe = |(_, epoch): &(u64, Epoch)| safe.is_safe(*epoch);
                let last = ledger.streams.last_note(self.writer);
                let safe_note = last.filter(is_safe).or(note.filter(is_safe)).map(|(number, _)| number);
                note = note.filter(|_| safe_note.is_none()).or(last);
                (acks, safe_note, is_held || note.is_some_and(|it| it.1 < end && !is_safe(&it)))
            };
            row = acks.last().map_or(row, |ack| ack.end_row());
            let awaited = self.reading.lock().waits_for_line().zip(self.shared.consensus.trial());
            let held = is_held.then(|| custody::reason(&self.shared.recovery));
            let held = self.shared.recovery.fullness.reason().map(String::from).or(held);
            let mut update = Update { awaited, held, ..Reply::Acks(acks).into() };
            update.extensions.safe_note = safe_note;
            outgoing.send(&update).await?;
            timeout(KEEPALIVE, changed).await.ok();
        }
    }
}
