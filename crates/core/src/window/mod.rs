//! Slides one query's window by verified updates.
//!
//! Each kind of window first checks a whole update and only then changes, so a rejection leaves no trace. Only
//! [`Rejection::OtherHistory`] and [`Rejection::Disturbed`] may change the cursor.

mod aggregate;
mod edit;
mod held;
mod history;
mod netted;
mod patch;
mod pieces;
mod slide;
mod table;
mod table_cache;
mod tape;
mod trades;

use std::sync::Arc;

pub use history::{HistoryMark, Rewrite};
pub use table_cache::TableCache;

use self::held::Held;
use self::history::History;
use crate::answer::Answer;
use crate::evidence::{Anchor, Method, Update};
use crate::periods::Periods;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::query::{Last, MAX_NAMED_LANES, Projection};
use crate::stint::Branch;
use crate::verify::{HeldLogs, Root, Words};
use crate::{
    Column, Cursor, Delegation, Epoch, Feed, Fetch, Format, Keyring, Query, QueryError, Rejection, Stint,
    Symbol, Timeline, Timetable, VerifiedHead, format1,
};

/// One query's verified state.
#[derive(Clone, Debug)]
pub struct Subscription {
    feed: Feed,
    plan: Plan,
    /// Its [board](Plan::board) and its prefix, if it has those.
    board: Option<Box<(Plan, Symbol)>>,
    /// See [`Cursor::by_board`].
    by_board: Option<bool>,
    columns: Arc<[Column]>,
    projection: Option<Arc<Projection>>,
    schedule: Schedule,
    /// For `SINCE`.
    periods: Option<Box<Periods>>,
    /// If a change of clocks may move its results.
    timetable: Option<Box<Timetable>>,
    /// Everything before this edge has been verified.
    known: u64,
    /// That of the first update, which all later ones must have.
    format: Option<Format>,
    /// What it holds of its lanes as they were at `known`.
    held: Held,
    /// What pieces have brought of its logs of amendments.
    logs: Option<Box<HeldLogs>>,
    never_traded: Box<[Symbol]>,
    window: Window,
    /// For `LAST n TRADES`.
    tape: Option<Box<tape::Tape>>,
    history: History,
    /// Whether the next update is to build on nothing that is held.
    asks_whole: bool,
    /// A stint that has signed an update. The next is to show those between it and that of `history`.
    unshown: Option<Box<Stint>>,
    /// Whether it takes no update without the stamps that lead back to its next result, so that its marks outlive their loss.
    pub(crate) traces_stints: bool,
    /// Whether stamps that nothing signed leads to are passed over.
    pub(crate) takes_padding: bool,
    /// What the last update has undone, until the application is told.
    notice: Option<Rewrite>,
    /// The epoch of the first result that it has passed over, until it has the next.
    skipped: Option<Epoch>,
}

#[derive(Clone, Debug)]
enum Window {
    Trades(trades::TradeWindow),
    Aggregate(aggregate::AggregateWindow),
    Table(Arc<table::TableWindow>),
    Format1Table(Box<format1::TableWindow>),
}

impl Window {
    fn new(plan: &Plan) -> Self {
        if plan.lists_trades { Self::Trades(Default::default()) } else { Self::Aggregate(Default::default()) }
    }
}

impl Subscription {
    /// A subscription whose first result is for `first`, or for the next epoch that `ALIGNED` allows.
    pub fn new(feed: &Feed, query: &Query, first: Epoch) -> Result<Self, QueryError> {
        let plan = Plan::new(feed, query)?;
        let (first, timetable) =
            (first.min(Epoch::MAX), query.since.then(|| Timetable::new(feed, query)).transpose()?);
        let schedule = plan
            .schedule(timetable.as_ref().and_then(|it| it.first_from(first)).unwrap_or(plan.align(first)));
        let mut periods = timetable.map(|timetable| Box::new(Periods::new(timetable)));
        let known = periods.as_mut().map_or(schedule.start_of(schedule.first), |it| it.begin(&schedule));
        let timetable =
            (plan.longest_step > plan.step).then(|| Timetable::new(feed, query).map(Box::new)).transpose()?;
        let window = Window::new(&plan);
        let columns = query.columns.as_slice().into();
        Ok(Self {
            feed: *feed,
            board: plan.board().zip(query.prefix.clone()).map(Box::new),
            by_board: None,
            plan,
            columns,
            projection: query.projection.clone(),
            schedule,
            periods,
            timetable,
            known,
            format: None,
            held: Held::Nothing,
            logs: None,
            never_traded: [].into(),
            window,
            tape: if let Some(Last::Trades(length)) = query.last {
                Some(tape::Tape::new(length).into())
            } else {
                None
            },
            history: History::default(),
            asks_whole: false,
            unshown: None,
            traces_stints: false,
            takes_padding: false,
            notice: None,
            skipped: None,
        })
    }

    /// Takes the result with this mark for its last. Its window must be new.
    pub(crate) fn follow_mark(&mut self, mark: HistoryMark) {
        self.history = self.history.after(mark);
    }

    /// The same for a result that `earlier` has proven.
    pub(crate) fn follow_mark_of(&mut self, earlier: &Self, mark: HistoryMark) {
        self.history = earlier.history.after(mark);
    }

    /// Takes every last step for a whole one, whatever the clocks do.
    pub(crate) fn ignore_clocks(&mut self) {
        self.timetable = None;
    }

    /// The timeline of what it has verified, if it has verified anything.
    pub(crate) fn timeline(&self) -> Option<Timeline> {
        self.history.timeline()
    }

    /// Moves on to the timeline of `grant`, if that is a later one. It keeps its window only if all of that is from
    /// before the branch. The first key of the very next timeline tells that at once, and after any other key of that
    /// timeline the stints will. A timeline further on may follow one that was left out, in order to tell every query.
    pub(crate) fn cross(&mut self, grant: &Delegation) -> Option<Rewrite> {
        let ours = self.timeline().filter(|ours| *ours < Timeline::of(grant.serial))?;
        let from = (ours.next_serial() == Some(grant.serial)).then_some(grant.first);
        let (stint, is_next) = (self.history.stint(), Timeline::of(grant.serial).0 == ours.0 + 1);
        let can_wait =
            stint.is_some() || self.plan.symbols.as_ref().is_some_and(|symbols| symbols.is_empty());
        if from.is_none() && is_next && can_wait && self.history.has_passed(Epoch(0), 0) {
            self.history.cross(grant.serial, stint, true);
            return None;
        }
        // The key tells where the exchange's own history branched. The query's may have left that earlier, by a rollback.
        let within_stop = |stint: &Stint| {
            from.is_some_and(|from| from < stint.resumed() && self.history.has_passed(from, self.plan.as_of))
        };
        let rewrite =
            self.part(stint.filter(within_stop).map_or(from, |stint| from.min(Some(stint.first()))), None);
        self.history.cross(grant.serial, from.and(stint), false);
        rewrite
    }

    /// The same as a recording has it. One of release 0.4.0 shows no stints that lead from those after the branch.
    pub(crate) fn replay_crossing(&mut self, grant: &Delegation) {
        let is_later = self.timeline().is_some_and(|ours| ours < Timeline::of(grant.serial));
        self.cross(grant);
        let has_branch = is_later && grant.starts_timeline();
        if has_branch && self.history.stint().is_some_and(|stint| stint.resumed() > grant.first) {
            self.history.follow(grant.serial, None);
        }
    }

    /// Drops all that it has from epoch `from` on, or all of it, to go on in `stint`. Says if that undoes a result.
    fn part(&mut self, from: Option<Epoch>, stint: Option<Stint>) -> Option<Rewrite> {
        let (branch, as_of) = (from.unwrap_or(Epoch(0)), self.plan.as_of);
        // With `AS OF`, an amendment after the branch may change a result of any epoch.
        let rewrite =
            self.history.has_passed(branch, as_of).then_some(Rewrite { from: from.filter(|_| as_of == 0) });
        match rewrite {
            Some(rewrite) => self.rewrite(rewrite, stint),
            None if self.reach() > branch => self.begin_anew(self.due()),
            None => {}
        }
        rewrite
    }

    /// The first epoch of which its window holds nothing. A piece of a first window can hold nodes up to that one's end,
    /// and amendments up to `AS OF`.
    fn reach(&self) -> Epoch {
        let schedule = &self.schedule;
        let start =
            self.periods.as_ref().map_or(schedule.start_of(schedule.first), |it| it.first_start(schedule));
        Epoch(if self.known == self.first_edge(start) {
            0
        } else {
            self.known.max(schedule.first).max(self.plan.as_of)
        })
    }

    /// Drops all that came from a history that was given up, to go on in `stint` or else in any.
    pub(crate) fn rewrite(&mut self, rewrite: Rewrite, stint: Option<Stint>) {
        self.history.give_up(rewrite, stint);
        self.begin_anew(self.due());
    }

    /// Drops its window, to have that of the result for `first` proven from nothing.
    pub(crate) fn begin_anew(&mut self, first: Epoch) {
        self.schedule = self.plan.schedule(first);
        let start = self.periods.as_mut().map(|periods| periods.begin(&self.schedule));
        self.known = self.first_edge(start.unwrap_or(self.schedule.start_of(self.schedule.first)));
        (self.window, self.held, self.by_board, self.logs) =
            (Window::new(&self.plan), Held::Nothing, None, None);
    }

    /// Asks for an update that states its lanes or tables in full. Only that tells another history from a lie.
    pub(crate) fn ask_whole(&mut self) {
        self.asks_whole = true;
    }

    /// Whether it holds only the prices of its table, which not every relay can go on from.
    pub(crate) fn lacks_sums(&self) -> bool {
        matches!(&self.window, Window::Table(table) if table.lacks_sums)
    }

    /// Whether key `serial` is newer than those of what it has verified.
    pub(crate) fn predates_key(&self, serial: u32) -> bool {
        self.history.predates_key(serial)
    }

    /// Whether `stint` is later than that of what it has verified.
    pub(crate) fn precedes(&self, stint: &Stint) -> bool {
        self.history.stint().is_some_and(|ours| ours.resumed() < stint.resumed())
    }

    /// Once, after [`Rejection::OtherHistory`]: whether that has undone a result.
    pub(crate) fn take_notice(&mut self) -> Option<Rewrite> {
        self.notice.take()
    }

    /// The query on the feed's grid.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The newest stint that has signed for it, if that is known.
    pub fn stint(&self) -> Option<Stint> {
        self.history.stint()
    }

    /// After [`Rejection::OtherHistory`]: the update's stint, if it lacked only the stamps that lead back from there.
    pub fn unshown_stint(&self) -> Option<Stint> {
        self.unshown.as_deref().copied()
    }

    /// What a relay needs to carry on from here.
    pub fn cursor(&self) -> Cursor {
        let is_whole = self.asks_whole && self.known >= self.schedule.first;
        let cursor = if is_whole { self.schedule.cursor(self.known, false) } else { self.holdings() };
        let stints_since =
            self.unshown.as_ref().map(|_| self.history.stints_since(self.next_reach(), self.plan.as_of));
        let stretch = self.logs.as_ref().map(|logs| logs.stretch);
        let by_board = self.by_board.or(cursor.by_board);
        Cursor { stints_since, by_board, stretch, ..cursor }
    }

    /// The first epoch on which its next result will not depend.
    fn next_reach(&self) -> Epoch {
        self.due().next().max(Epoch(self.plan.as_of))
    }

    fn holdings(&self) -> Cursor {
        if matches!(self.window, Window::Table(_)) {
            return Cursor { siblings: Cursor::RENEWABLE, ..self.schedule.cursor(self.known, true) };
        }
        let bare = self.schedule.cursor(self.known, false);
        match &self.held {
            Held::Nothing => bare,
            Held::Leaves(leaves) => Cursor { held: true, siblings: leaves.siblings.len() as u32, ..bare },
            Held::Quotes(..) | Held::Drifts(..) => bare.quoted(),
        }
    }

    /// The epoch of the next result.
    pub fn due(&self) -> Epoch {
        self.schedule.due(self.known)
    }

    /// See [`Plan::proof_due`].
    pub(crate) fn proof_due(&self) -> Epoch {
        self.plan.proof_due(&self.schedule, self.known)
    }

    /// Once, after the first result: the query's symbols that its proof showed never to have traded.
    pub(crate) fn take_never_traded(&mut self) -> Vec<Symbol> {
        std::mem::take(&mut self.never_traded).into()
    }

    /// Begins anew if [that is due](Plan::begins_anew), under a head with so many `lanes`.
    pub(crate) fn avoid_long_renewal(&mut self, lanes: u32) {
        let is_on_lanes = self.format == Some(Format::Two) && matches!(self.window, Window::Aggregate(_));
        if is_on_lanes && self.plan.begins_anew(&self.schedule, self.known, lanes) {
            self.begin_anew(self.due());
        }
    }

    /// Goes on by its own lanes if the first window of a prefix has just come by the board, under a head with so many
    /// `lanes`, and shows that no honest relay would have chosen that. Says whether it has dropped its window for that.
    pub(crate) fn leave_needless_board(&mut self, lanes: u32) -> bool {
        let (Window::Table(table), Some(prefixes)) = (&self.window, &self.plan.symbols) else { return false };
        let others =
            table.names().iter().filter(|name| !prefixes.iter().any(|prefix| name.starts_with(&**prefix)));
        let most = || self.plan.lanes_worth_board(lanes as usize).min(MAX_NAMED_LANES);
        let is_needless = self.known == self.schedule.first && lanes as usize <= others.count() + most();
        if is_needless {
            self.begin_anew(self.due());
            self.by_board = Some(false);
        }
        is_needless
    }

    /// Verifies the next update against `head`, and returns the results that it completes, in order.
    pub fn apply(&mut self, head: &VerifiedHead, update: &Update<'_>) -> Result<Vec<Answer>, Rejection> {
        self.advance(*head.feed(), &mut Root::Head(head.head()), update, None)
    }

    /// The same against any anchor, whose signature `keyring` checks. Quotes of several queries must have been
    /// [restored](crate::evidence::Quoted::restore).
    pub fn accept(
        &mut self,
        keyring: &mut Keyring,
        anchor: &Anchor,
        update: &Update<'_>,
    ) -> Result<Vec<Answer>, Rejection> {
        match anchor {
            Anchor::Head(signed) => {
                let head = keyring.verify(signed)?;
                self.advance(*head.feed(), &mut Root::Head(head.head()), update, keyring.tables.as_deref())
            }
            Anchor::Shared(shared) => self.advance(
                *keyring.verify(shared.signed())?.feed(),
                &mut Root::Shared(shared),
                update,
                None,
            ),
            Anchor::Quoted(frame) => self.slide_quoted(keyring, frame, update),
            Anchor::Vouched(vouch) => {
                let head = vouch.verify(keyring)?;
                self.advance(*keyring.feed(), &mut Root::Vouched(&head, vouch.stint), update, None)
            }
            Anchor::Node(node) => self.advance(*keyring.feed(), &mut Root::Node(node, keyring), update, None),
        }
    }

    fn advance(
        &mut self,
        signed_for: Feed,
        root: &mut Root<'_>,
        update: &Update<'_>,
        tables: Option<&TableCache>,
    ) -> Result<Vec<Answer>, Rejection> {
        let ((between, proof), history, reach) =
            (Stint::split_stamps(update.proof), self.history.clone(), self.reach());
        let (serial, as_of, mut parted) = (root.serial(), self.plan.as_of, None);
        let checked = if self.takes_padding { &[] } else { between };
        let padded = Rejection::Shape("it has stamps that nothing signed leads to");
        // Neither a piece of logs nor a query that allows no symbol is shown earlier stints.
        if !checked.is_empty()
            && (update.is_piece() || self.plan.symbols.as_ref().is_some_and(|symbols| symbols.is_empty()))
        {
            return Err(padded);
        }
        let traced = (self.traces_stints && !update.is_piece()).then(|| self.next_reach());
        // An update is taken only if its stint shares all that the query has had.
        let admit = |stint| match history.branch(serial, stint, between, as_of) {
            _ if !stint.follows_all(checked) => Err(padded),
            None => Err(Rejection::OutOfPlace { expected: update.from, got: update.from }),
            Some(branch) if reach <= branch.earliest() && !history.has_passed(branch.earliest(), as_of) => {
                let is_traced = traced.is_none_or(|edge| history.can_trace(stint, between, edge));
                parted = (!is_traced).then_some((stint, Branch::Unshown));
                is_traced.then_some(()).ok_or(Rejection::OtherHistory)
            }
            Some(branch) => {
                parted = Some((stint, branch));
                Err(Rejection::OtherHistory)
            }
        };
        let (mut update, mut words) = (Update { proof, ..*update }, None);
        if let Some(standing) = root.standing() {
            self.check_place(root, &update)?;
            let (read, rest) = Words::read((&self.plan, &self.schedule), root, standing, &update)?;
            (words, update.proof) = (Some(read), rest);
        }
        let mut answers = self.slide(signed_for, root, &update, tables, admit);
        if let (Some(words), Ok(answers)) = (words, &mut answers) {
            answers.iter_mut().for_each(|answer| words.tell(&self.feed, &self.plan, answer));
        }
        match parted {
            Some((stint, Branch::At(branch))) => self.notice = self.part(Some(branch), Some(stint)),
            Some((stint, Branch::Unknown)) => self.notice = self.part(None, Some(stint)),
            Some((stint, Branch::Unshown)) => self.unshown = Some(Box::new(stint)),
            None if matches!(answers, Err(Rejection::Disturbed)) => self.begin_anew(self.due()),
            None => {}
        }
        self.history.remember(history.stint(), between, as_of, answers.as_deref_mut().unwrap_or_default());
        answers
    }

    /// See [`Fetch`].
    #[inline]
    pub(crate) fn fetch_ahead<F: Fetch>(&self, depth: u8) {
        let names = self.plan.symbols.as_deref().unwrap_or_default();
        if matches!(self.held, Held::Nothing) {
            return;
        } else if depth == 0 {
            F::all(names);
            F::all(&self.columns);
        } else {
            names.iter().for_each(|name| F::all(name.as_bytes()));
        }
        self.held.fetch_ahead::<F>(depth);
        match &self.window {
            Window::Trades(window) if depth == 0 => window.fetch_ahead::<F>(),
            Window::Aggregate(window) => window.fetch_ahead::<F>(depth),
            _ => {}
        }
    }

    fn check_place(&self, root: &Root<'_>, update: &Update<'_>) -> Result<(), Rejection> {
        let (from, to, first) = (update.from.0, update.to.0, self.schedule.first);
        if from != self.known {
            Err(Rejection::OutOfPlace { expected: Epoch(self.known), got: update.from })
        } else if to < from
            || update.is_piece()
                && (update.method != Method::Trees
                    || root.head().is_none_or(|head| head.format == Format::One))
        {
            Err(Rejection::Shape("it covers no epoch"))
        } else if to.max(first).max(self.plan.as_of) > root.epoch().0 + 1 {
            // Also for a piece of the first window: a head from before its end may lack nodes that are to be held.
            Err(Rejection::Shape("its head is too old"))
        } else {
            self.check_reach(root.head().map_or(u32::MAX, |head| head.lanes), update)
        }
    }

    /// Fails if an update goes further than one may, in a feed with so many `lanes`.
    fn check_reach(&self, lanes: u32, update: &Update<'_>) -> Result<(), Rejection> {
        let (from, Schedule { first, step, .. }) = (update.from.0, self.schedule);
        let last = if from < first { first } else { from + step * self.plan.max_results(lanes) };
        if update.to.0 <= last { Ok(()) } else { Err(Rejection::Shape("it covers too many epochs")) }
    }
}
