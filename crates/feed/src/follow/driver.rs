//! The loop that acts on what links bring.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::codec::Malformed;
use tickproof_core::{Epoch, Keyring, Rejection};
use tickproof_forest::{PAGE_EPOCHS, View};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::clock::Clock;
use super::dial::Dialer;
use super::intake::{Intake, admit};
use super::link::{Link, LinkId};
use super::parent::Parent;
use super::pull::{Puller, Step};
use super::rebuild::{self, Job};
use super::sources::{ADRIFT, Announcement, Source, Sources};
use super::upward::Upward;
use super::{Context, Event};
use crate::caller::Callee;
use crate::nonces::MAX_UPSTREAM_STEPS;
use crate::wire::{Refusal, Reply, Request, Time};

/// How often links, parents and stalls are looked after. Pulls and nonces have exact timers.
const TICK: Duration = Duration::from_millis(25);
/// A relay this far behind starts over from a checkpoint, and fetches the gap as files.
const JUMP_BEYOND_EPOCHS: u64 = 20 * PAGE_EPOCHS;
/// The same for one that holds nothing, and so has no subscribers whose windows the gap would break.
const NEW_JUMP_BEYOND_EPOCHS: u64 = 4 * PAGE_EPOCHS;
/// So does one that is behind and gets no epoch for this long, because the next one is declined.
const JUMP_AFTER: Duration = Duration::from_millis(500);
/// The pause between searches for a checkpoint.
const JUMP_PAUSE: Duration = Duration::from_millis(500);
/// How long after an epoch was due the feed counts as stalled.
const STALLED_AFTER: Duration = Duration::from_millis(125);
/// How long a relay that was late offers no slot. Its followers stay until they find a better parent.
const UNFIT_FOR: Duration = Duration::from_secs(2);

pub(super) enum Input {
    Frame(LinkId, Bytes),
    Closed(LinkId, io::Error),
    /// The forest cannot go on from where it is.
    Stuck,
    /// The search for a checkpoint has ended.
    Jumped(Option<Arc<View>>),
}

pub(super) struct Driver {
    context: Context,
    /// Every time in the driver and its parts is by this.
    clock: Clock,
    jobs: std::sync::mpsc::Sender<Job>,
    /// Checks announcements and time proofs, which are about the newest epochs.
    keyring: Keyring,
    sources: Sources,
    last_link: LinkId,
    dialer: Dialer,
    parent: Parent,
    puller: Puller,
    upward: Upward,
    intake: Intake,
    /// When an epoch last came.
    took_at: Option<Instant>,
    /// When the relay was last level with its sources, or came closer.
    progressed_at: Instant,
    /// From when a checkpoint may be sought. `None` while one is.
    may_jump_at: Option<Instant>,
    stuck: bool,
    stalled: bool,
}

impl Driver {
    pub fn new(
        context: Context,
        jobs: std::sync::mpsc::Sender<Job>,
        keyring: Keyring,
        view: &View,
        dialer: Dialer,
    ) -> Self {
        let mut driver = Self {
            context,
            clock: Clock::default(),
            jobs,
            intake: Intake::new(keyring.clone(), view.end()),
            keyring,
            sources: Sources::default(),
            last_link: 0,
            dialer,
            parent: Parent::default(),
            puller: Puller::new(),
            upward: Upward::default(),
            took_at: None,
            progressed_at: Instant::now(),
            may_jump_at: Some(Instant::now()),
            stuck: false,
            stalled: false,
        };
        driver.restart_at(view);
        driver
    }

    pub async fn run(mut self, mut inbox: mpsc::Receiver<Input>) {
        let shared = self.context.shared.clone();
        let mut lists = shared.roster.watch();
        lists.mark_changed();
        let (mut tick_at, mut wake_at) = (Instant::now(), Instant::now());
        loop {
            let input = tokio::select! {
                biased;
                Ok(()) = lists.changed() => {
                    self.dialer.set_listed(shared.roster.relays());
                    shared.roster.signed().into_iter().map(Event::Relays).for_each(&*self.context.on_event);
                    None
                }
                Some(input) = inbox.recv() => Some(input),
                () = shared.nonces.stirred.notified() => None,
                () = sleep_until(self.clock.real(wake_at)) => None,
            };
            let now = self.clock.read(wake_at);
            if let Some(input) = input {
                self.handle(input, now);
            }
            if now >= tick_at {
                self.tick(now);
                tick_at = now + TICK;
            }
            wake_at = self.step(now).into_iter().flatten().fold(tick_at, Instant::min).max(now);
        }
    }

    /// What may be due after any input. Returns when to come back.
    fn step(&mut self, now: Instant) -> [Option<Instant>; 2] {
        let Context { shared, progress, .. } = &self.context;
        let (end, next) = (self.sources.end(), self.intake.next());
        progress.announced.store(end.0, Relaxed);
        if end <= next {
            self.progressed_at = now;
        }
        let far_behind =
            end.0 > if next == Epoch(0) { NEW_JUMP_BEYOND_EPOCHS } else { next.0 + JUMP_BEYOND_EPOCHS };
        let mut pull_at = None;
        // Replaying from far behind is the way only while no checkpoint is to be had.
        if !far_behind || self.may_jump_at.is_some_and(|at| at > now) {
            let gap = self.intake.gap(progress.rebuilt());
            pull_at = match self.puller.step(&self.sources, self.parent.link, gap, now) {
                Step::Idle => None,
                Step::WaitUntil(at) => Some(at),
                Step::Pulled(deadline) => {
                    shared.meters.pulls.add(1);
                    Some(deadline)
                }
            };
        }
        if !far_behind {
            self.parent.seek(&self.sources, shared, self.puller.unfed_since, now);
        }
        let parent = self.parent.trusted(&self.sources, now);
        let depth = parent.map(|(_, parent)| parent.depth() + 1).filter(|depth| *depth < ADRIFT);
        let late_at = self.clock.hiccup_at.max(self.parent.struck_at());
        shared.set_standing(depth, late_at.is_some_and(|at| now < at + UNFIT_FOR));
        let nonces_at = self.upward.step(shared, &self.sources, parent.map(|(link, _)| link), now);
        if far_behind || self.stuck || self.is_declined(now) {
            self.seek_checkpoint(end, now);
        }
        [pull_at, nonces_at]
    }

    /// Whether the next epoch is not to be had. A peer's word for that counts only if no anchor can be asked.
    fn is_declined(&self, now: Instant) -> bool {
        let sources = || self.sources.links.values();
        let cut_off = || !sources().any(|source| source.anchor && source.end() > self.intake.next());
        let declined =
            |source: &Source| source.declined_at > Some(self.progressed_at) && (source.anchor || cut_off());
        now >= self.progressed_at + JUMP_AFTER && sources().any(declined)
    }

    fn tick(&mut self, now: Instant) {
        while let Some(link) = self.dialer.spare(&self.sources, &self.parent, self.puller.pending(), now) {
            self.close(link, false, now);
        }
        while let Some((address, anchor)) = self.dialer.next(&self.sources, now) {
            self.last_link += 1;
            let link =
                Link::open(self.last_link, address.clone(), self.context.hello, self.context.inputs.clone());
            self.sources.links.insert(self.last_link, Source::new(address, anchor, link, now));
        }
        self.share_sources(now);
        self.share_list();
        let stalled = self.is_stalled(now);
        if std::mem::replace(&mut self.stalled, stalled) != stalled {
            tracing::info!(
                epoch = self.intake.next().0,
                "the feed {}",
                if stalled { "has stalled" } else { "moves" }
            );
            (self.context.on_event)(Event::Stalled(stalled));
        }
    }

    /// A relay that is cut off is not stalled: its subscribers would do better elsewhere. A live peer with nothing
    /// newer is witness enough, since the whole exchange may be silent.
    fn is_stalled(&self, now: Instant) -> bool {
        let epoch_time = self.context.shared.epoch_time();
        let quiet = self.took_at.filter(|at| now >= *at + epoch_time + STALLED_AFTER);
        let Some(took_at) = quiet.filter(|_| self.sources.end() <= self.intake.next()) else { return false };
        let lately =
            |at: Instant| at > took_at + epoch_time / 2 && now < at + 3 * (epoch_time + STALLED_AFTER);
        self.sources.iter().any(|(_, source)| source.heard_at.is_some_and(lately))
    }

    /// Tells the filler whom to ask: peers before anchors, to spare the exchange.
    fn share_sources(&self, now: Instant) {
        let usable = |source: &&Source| {
            source.heard_at.is_some() && (source.anchor || !self.sources.is_shunned(&source.address, now))
        };
        let mut sources: Vec<&Source> = self.sources.links.values().filter(usable).collect();
        sources.sort_by_key(|source| (!self.sources.is_current(source), source.anchor, source.luck));
        let callee = |source: &Source| Callee {
            address: source.address.clone(),
            anchor: source.anchor,
            last_resort: false,
        };
        self.context.work.set_sources(sources.into_iter().map(callee).collect());
    }

    /// Lists travel upstream too, so an exchange node that missed one gets it.
    fn share_list(&mut self) {
        let Some(list) = self.context.shared.roster.signed() else { return };
        for source in self.sources.links.values_mut() {
            if source
                .standing
                .as_ref()
                .is_some_and(|told| told.list_serial.max(source.list_sent) < list.serial)
            {
                source.list_sent = list.serial;
                source.link.send(Request::Relays((*list).clone()));
            }
        }
    }

    fn seek_checkpoint(&mut self, end: Epoch, now: Instant) {
        if self.may_jump_at.take_if(|at| *at <= now).is_some() {
            self.share_sources(now);
            let oldest = Epoch(end.0.saturating_sub(2 * PAGE_EPOCHS));
            self.context.history.spawn(rebuild::jump(self.context.clone(), self.jobs.clone(), oldest));
        }
    }

    fn restart_at(&mut self, view: &View) {
        self.intake.restart_at(view.end());
        if let Some(signed) = view.latest() {
            self.context.shared.pass_on(signed, Reply::epoch_frame(signed));
        }
    }

    fn handle(&mut self, input: Input, now: Instant) {
        match input {
            Input::Frame(link, frame) => match self.read(link, frame, now) {
                // An honest source that is a little behind can still be using that key.
                Ok(()) | Err(Rejection::RetiredKey(_)) => {}
                Err(rejection) => {
                    let source = self.sources.links.get(&link).map(|source| &*source.address);
                    tracing::warn!(source, %rejection, "leaving an upstream that lied");
                    self.context.shared.meters.lies.add(1);
                    self.sources.shun(link, now);
                    self.close(link, true, now);
                }
            },
            Input::Closed(link, error) => {
                if let Some(source) = self.sources.links.get(&link) {
                    let needed = source.anchor || self.parent.link == Some(link);
                    self.dialer.log_failure(source, needed, &error, now);
                }
                self.close(link, false, now);
            }
            Input::Stuck => self.stuck = true,
            Input::Jumped(view) => {
                self.may_jump_at = Some(now + JUMP_PAUSE);
                if let Some(view) = view {
                    (self.stuck, self.progressed_at) = (false, now);
                    self.restart_at(&view);
                    self.pass_on(now);
                }
            }
        }
    }

    fn read(&mut self, link: LinkId, frame: Bytes, now: Instant) -> Result<(), Rejection> {
        // That the epochs before this exist needs no second proof, so repeating heads costs no signature checks.
        let signed = self.sources.end().max(self.intake.next());
        let rebuilt = self.context.progress.rebuilt();
        let Some(source) = self.sources.links.get_mut(&link) else { return Ok(()) };
        source.heard(now);
        match Reply::decode(&frame)? {
            Reply::Ping => {}
            Reply::Refused(refusal) => {
                if refusal == Refusal::Itself {
                    self.dialer.is_itself(source);
                }
                self.dialer.log_failure(source, source.anchor, &refusal, now);
                self.close(link, true, now);
            }
            Reply::Standing(standing) => source.standing = Some(standing),
            Reply::Slot(held) => {
                if self.parent.slot(&self.sources, link, held, now) {
                    let parent = &self.sources.links[&link];
                    tracing::info!(parent = &*parent.address, depth = parent.depth() + 1, "following");
                    self.context.shared.meters.parent_changes.add(1);
                }
            }
            Reply::Have(have) if have.head.head.epoch < source.end() => {}
            Reply::Have(have) => {
                let end = have.head.head.epoch.next();
                if end > signed {
                    admit(&mut self.keyring, &have.delegation)?;
                    self.keyring.verify(&have.head)?;
                }
                source.announce(Announcement { end, at: now, bytes: have.bytes });
            }
            Reply::Epoch(epoch, bytes) if epoch < signed && !Intake::has_room(epoch, rebuilt) => {
                source.announce(Announcement { end: epoch.next(), at: now, bytes: bytes.len() as u64 });
            }
            Reply::Epoch(epoch, bytes) => match self.take_epoch(link, epoch, &bytes, frame, now) {
                // Nobody has that epoch under another key, so only a checkpoint gets past it.
                Err(Rejection::RetiredKey(_)) => self.declined(link, now),
                taken => taken?,
            },
            Reply::Time(time) => self.take_time(*time)?,
            Reply::Relays(list) => self.context.shared.offer_relays(list)?,
            Reply::Lacking(_) => self.declined(link, now),
            Reply::Data(_) | Reply::Report(_) => {
                return Err(Malformed("a reply that a link does not carry").into());
            }
        }
        Ok(())
    }

    fn declined(&mut self, link: LinkId, now: Instant) {
        if let Some(source) = self.sources.links.get_mut(&link) {
            source.declined_at = Some(now);
        }
        self.puller.declined(link);
    }

    fn take_epoch(
        &mut self,
        link: LinkId,
        epoch: Epoch,
        bytes: &[u8],
        frame: Bytes,
        now: Instant,
    ) -> Result<(), Rejection> {
        let first = self.intake.offer(epoch, bytes, frame, self.context.progress.rebuilt())?;
        self.pass_on(now);

        let Some(source) = self.sources.links.get_mut(&link) else { return Ok(()) };
        source.announce(Announcement { end: epoch.next(), at: now, bytes: bytes.len() as u64 });
        if first {
            self.puller.took(&mut self.sources, link, self.parent.link, bytes.len(), now);
            if self.parent.link != Some(link) && self.parent.owes(&self.sources, epoch) {
                self.parent.strike(&mut self.sources, self.context.shared.epoch_time(), now);
            }
        }
        Ok(())
    }

    /// Hands the epochs that are now in order to followers and to the forest.
    fn pass_on(&mut self, now: Instant) {
        while let Some((signed, frame)) = self.intake.take() {
            self.context.shared.pass_on(&signed, frame);
            let _ = self.jobs.send(Job::Follow(signed));
            (self.progressed_at, self.took_at) = (now, Some(now));
            *self.context.progress.took_at.lock() = Some(Instant::now());
        }
    }

    fn take_time(&mut self, time: Time) -> Result<(), Rejection> {
        let nonces = &self.context.shared.nonces;
        if nonces.awaits(&time.root) && time.proof.path.0.len() <= MAX_UPSTREAM_STEPS {
            admit(&mut self.keyring, &time.delegation)?;
            time.proof.verify(&mut self.keyring, time.root)?;
            let head = time.proof.head.head;
            // Subscribers are shown this delegation, so it must be the one that covers the head.
            if time.delegation.serial != head.serial || !time.delegation.covers(head.epoch) {
                return Err(Rejection::UnknownKey(head.serial));
            }
            self.upward.answered(&time.root);
            nonces.answer(&time.root, time.delegation, time.proof);
        }
        Ok(())
    }

    fn close(&mut self, link: LinkId, fault: bool, now: Instant) {
        let Some(source) = self.sources.links.remove(&link) else { return };
        self.dialer.closed(&source, fault, now);
        self.parent.slot(&self.sources, link, false, now);
        self.puller.declined(link);
        self.upward.closed(&self.context.shared, link);
    }
}
