//! Takes one update in three stages: it decodes what the update says of itself, checks the proof, and commits.

use std::sync::Arc;

use super::aggregate::AggregateWindow;
use super::held::Held;
use super::history::History;
use super::table::TableWindow;
use super::{Subscription, TableCache, Window, netted, table_cache};
use crate::advance::Advance;
use crate::answer::{Answer, Content, Groups, Rows};
use crate::codec::Reader;
use crate::evidence::{Method, Update};
use crate::proof::ahead::Form;
use crate::proof::lane::RESTATES;
use crate::proof::quoted::Statement;
use crate::proof::stretch::Basis;
use crate::query::{MAX_NAMED_LANES, Projection};
use crate::verify::{Finding, HeldLogs, Lane, Lanes, Notice, Quoted, Root, Walk, Words, open_lanes};
use crate::{Column, Epoch, Feed, Format, Head, Keyring, Rejection, Restated, Stint, Symbol, format1};

const OTHER_METHOD: Rejection = Rejection::Shape("the method is another query's");

/// An update whose start has been read.
#[derive(Clone, Copy)]
struct Header<'a> {
    format: Format,
    basis: Basis,
    /// The rest.
    proof: &'a [u8],
}

/// An update on its way into a window. Each way to check it changes nothing until all of it has verified.
struct Slide<'a> {
    advance: Advance<'a>,
    window: &'a mut Window,
    held: &'a Held,
    never_traded: &'a mut Box<[Symbol]>,
    history: &'a mut History,
    columns: &'a Arc<[Column]>,
    projection: Option<&'a Arc<Projection>>,
    /// That of the rows to keep, if a board proves a prefix.
    prefix: Option<&'a Symbol>,
    /// No log that lanes or tables have shown has a notice after this edge.
    amended_at: u64,
}

/// What a true update leaves to commit.
struct Checked {
    /// Those of its results.
    contents: Vec<Content>,
    /// The one that signed it, unless it holds in every history.
    stint: Option<Stint>,
    /// What the next update can build on.
    held: Held,
}

impl Subscription {
    /// Takes an update by the directory or by tables, if `admit` takes its stint.
    pub(super) fn slide(
        &mut self,
        signed_for: Feed,
        root: &mut Root<'_>,
        update: &Update<'_>,
        tables: Option<&TableCache>,
        admit: impl FnOnce(Stint) -> Result<(), Rejection>,
    ) -> Result<Vec<Answer>, Rejection> {
        let header = self.decode(signed_for, root, update)?;
        if update.is_piece() {
            let plan = self
                .board
                .as_ref()
                .filter(|_| header.basis.by_board == Some(true))
                .map_or(&self.plan, |it| &it.0);
            let place = (plan, self.schedule, update.from.0);
            HeldLogs::take_piece(&mut self.logs, header.basis.stretch.is_some(), place, root, header.proof)?;
            self.by_board = header.basis.by_board;
            return Ok(Vec::new());
        }
        let old_head = root.head().filter(|_| header.format == Format::One);
        self.check_and_commit(header, update, root.serial(), |slide| {
            let plan = slide.advance.plan;
            match (&*slide.window, update.method, old_head) {
                (Window::Aggregate(_) | Window::Format1Table(_), Method::Table, Some(head))
                    if plan.uses_table() && plan.columns == 1 =>
                {
                    slide.by_old_table(head)
                }
                (Window::Aggregate(_) | Window::Table(_), Method::Table, None) if plan.uses_table() => {
                    slide.by_new_tables(root, tables, admit)
                }
                (Window::Table(_), Method::Held, None) => slide.by_held_tables(root, tables, admit),
                (Window::Trades(_) | Window::Aggregate(_), Method::Trees | Method::Held, _)
                    if !plan.needs_table() =>
                {
                    slide.by_lanes(root, update.method, admit)
                }
                _ => Err(OTHER_METHOD),
            }
        })
    }

    /// Takes an update by quotes or movers. Those never undo a result: only the directory shows where histories part.
    pub(super) fn slide_quoted(
        &mut self,
        keyring: &mut Keyring,
        frame: &Quoted,
        update: &Update<'_>,
    ) -> Result<Vec<Answer>, Rejection> {
        let (statement, from) = (&frame.signed().statement, update.from.0);
        let misplaced = Rejection::OutOfPlace { expected: Epoch(self.known), got: update.from };
        let (before, stint) = (self.stint(), self.quotable_stint(from, statement).ok_or(misplaced)?);
        let serves = match update.method {
            Method::Quotes => statement.serves(&self.plan, &self.schedule, from),
            Method::Movers => statement.serves_by_movers(&self.plan, &self.schedule, from),
            Method::Trees | Method::Held | Method::Table => false,
        };
        if *keyring.feed() != self.feed {
            return Err(Rejection::BadSignature);
        } else if !serves || update.to.0 != statement.edge() || self.format != Some(Format::Two) {
            return Err(Rejection::Shape("its statement cannot prove it"));
        }
        self.check_reach(u32::MAX, update)?;
        let quotes = frame.restored(|id| (id == update.id).then_some(&*self))?;
        keyring.verify_statement(frame.signed(), &stint, quotes.root.as_ref()).map_err(|rejection| {
            match rejection {
                // Another stint may lie between.
                Rejection::BadSignature if before != Some(stint) || quotes.crosses => misplaced,
                // The signature cannot tell which of the two is false.
                Rejection::BadSignature if quotes.root.is_some() => Rejection::WrongRoot,
                _ => rejection,
            }
        })?;
        self.history.check_timeline(statement.serial)?;

        let header = Header { format: Format::Two, basis: Basis::default(), proof: update.proof };
        let mut answers = self.check_and_commit(header, update, statement.serial, |slide| {
            let (pass, names) =
                (slide.advance.entering(), slide.advance.plan.symbols.as_deref().unwrap_or_default());
            let (findings, held) = match statement.movers.as_ref().filter(|_| update.method == Method::Movers)
            {
                Some(movers) => (Vec::new(), slide.held.by_movers((&pass, names), movers)?),
                None => slide.held.by_quotes((&pass, names), frame, quotes)?,
            };
            slide.advance.naming = slide.held.naming();
            let contents = slide.take_findings(&[], findings, slide.advance.reader(), false)?;
            Ok(Checked { contents, stint: Some(stint), held })
        })?;
        self.history.remember(before, &[], self.plan.as_of, &mut answers);
        if let Some(words) = statement.standing.map(Words::of_signature) {
            answers.iter_mut().for_each(|answer| words.tell(&self.feed, &self.plan, answer));
        }
        Ok(answers)
    }

    /// The stint that a statement must be of, if that is its own or the very next, and shares all that it has had.
    fn stint_of(&self, statement: &Statement) -> Option<Stint> {
        let (ours, [first, resumed]) = (self.stint()?, statement.stint);
        let stint = if ours.resumed() == resumed { ours } else { ours.next(first, resumed).ok()? };
        let branch = self.history.branch(statement.serial, stint, &[], 0)?.earliest();
        (self.reach() <= branch && !self.history.has_passed(branch, 0)).then_some(stint)
    }

    /// Whether a statement may be of another history than its own.
    pub(crate) fn is_beside(&self, statement: &Statement) -> bool {
        self.stint_of(statement).is_none_or(|stint| self.stint() != Some(stint))
    }

    /// [That](Self::stint_of) of a statement, if it holds at the edge `from` what an update under that statement builds on.
    pub(crate) fn quotable_stint(&self, from: u64, statement: &Statement) -> Option<Stint> {
        let is_held =
            from == self.known && from >= self.schedule.first && !matches!(self.held, Held::Nothing);
        self.stint_of(statement).filter(|_| is_held)
    }

    /// The lane that covers the name with this index among its query's, if it holds that lane's totals.
    pub(crate) fn held_lane(&self, index: usize) -> Option<&Lane> {
        self.held.lane(index, self.plan.symbols.as_ref()?.get(index)?)
    }

    /// Takes a first window that other subscriptions have verified, under the key and in the stint that are given.
    pub(super) fn begin_with(
        &mut self,
        mut window: AggregateWindow,
        restated: Vec<Restated>,
        held: Held,
        (serial, stint): (u32, Stint),
    ) -> Option<Answer> {
        let header = Header { format: Format::Two, basis: Basis::default(), proof: &[] };
        let (from, to) = (Epoch(self.known), Epoch(self.schedule.first));
        let update = Update { id: 0, method: Method::Trees, from, to, proof: &[] };
        let answers = self.check_and_commit(header, &update, serial, |slide| {
            let groups = window.rows(slide.advance.plan, held.naming(), slide.advance.start_of(to.0));
            *slide.window = Window::Aggregate(window);
            Ok(Checked {
                contents: vec![slide.rows(Groups::Listed(groups, held.naming()), restated)],
                stint: Some(stint),
                held,
            })
        });
        answers.ok()?.pop()
    }

    /// Fails unless the update belongs here, and builds on no more than is held.
    fn decode<'a>(
        &self,
        signed_for: Feed,
        root: &Root<'_>,
        update: &Update<'a>,
    ) -> Result<Header<'a>, Rejection> {
        let format = root.head().map_or(Format::Two, |head| head.format);
        if signed_for != self.feed {
            return Err(Rejection::BadSignature);
        } else if self.format.is_some_and(|ours| ours != format)
            || format == Format::One && !self.plan.suits_format_one()
        {
            return Err(Rejection::Shape("its head has another format"));
        }
        self.check_place(root, update)?;
        let mut reader = Reader::new(update.proof);
        let basis @ Basis { by_board, stretch } = Basis::read(self.board.is_some(), &mut reader)?;
        let unheld = Rejection::OutOfPlace { expected: update.from, got: update.from };
        // A relay may have expected an update of its own to bring the subscriber here, where another's did.
        if update.method == Method::Held && !self.holdings().held && format == Format::Two
            || self.by_board.or(by_board) != by_board
        {
            return Err(unheld);
        } else if by_board == Some(true) && update.method == Method::Trees && !update.is_piece() {
            return Err(OTHER_METHOD);
        }
        if root.head().is_some() {
            self.history.check_timeline(root.serial())?;
        }
        if stretch.is_some() && stretch != self.logs.as_ref().map(|logs| logs.stretch) {
            return Err(unheld);
        } else if stretch.is_some_and(|stretch| !update.is_piece() && update.to.0 > stretch.until) {
            return Err(Rejection::Shape("it ends after the amendments that are held"));
        }
        Ok(Header { format, basis, proof: reader.rest() })
    }

    /// Moves the cursor past an update that key `serial` has signed, and makes its results, if `check` passes it.
    fn check_and_commit(
        &mut self,
        Header { format, basis: Basis { by_board, stretch }, proof }: Header<'_>,
        &Update { from: Epoch(from), to: Epoch(to), .. }: &Update<'_>,
        serial: u32,
        check: impl FnOnce(&mut Slide<'_>) -> Result<Checked, Rejection>,
    ) -> Result<Vec<Answer>, Rejection> {
        let (told, board) = (self.told(from, to), self.board.as_deref().filter(|_| by_board == Some(true)));
        let advance = Advance {
            told,
            told_before_skip: self.skipped.map(|from| from.next().0.saturating_sub(self.plan.step)),
            feed: &self.feed,
            plan: board.map_or(&self.plan, |(board, _)| board),
            format,
            schedule: self.schedule,
            starts: self.periods.as_mut().map_or(&[], |periods| periods.between(&self.schedule, from, to)),
            from,
            to,
            proof,
            held_logs: self.logs.as_deref().filter(|_| stretch.is_some()),
            form: Form::default(),
            naming: Default::default(),
        };
        let mut slide = Slide {
            advance,
            window: &mut self.window,
            held: &self.held,
            never_traded: &mut self.never_traded,
            history: &mut self.history,
            columns: &self.columns,
            projection: self.projection.as_ref(),
            prefix: board.map(|(_, prefix)| prefix),
            amended_at: 0,
        };
        let Checked { contents, stint, held } = check(&mut slide)?;

        slide.history.follow(serial, stint);
        let mut answers = slide.history.answers(&slide.advance, contents);
        if let Some(first) = answers.first_mut() {
            first.skipped = self.skipped.take();
            first.may_lack_amendments = first
                .skipped
                .is_some_and(|from| slide.amended_at > from.next().0.saturating_sub(self.plan.longest_step));
        }
        (self.schedule, self.known, self.format) = (slide.advance.schedule, to, Some(format));
        (self.held, self.asks_whole, self.unshown, self.by_board) = (held, false, None, by_board);
        self.logs.take_if(|logs| !logs.stretch.serves(&self.schedule, to));
        Ok(answers)
    }

    /// See [`Advance::told`].
    fn told(&self, from: u64, to: u64) -> u64 {
        let Some(timetable) = self.timetable.as_ref().filter(|_| to == self.schedule.first) else {
            return self.schedule.next_end(from).saturating_sub(self.schedule.step);
        };
        // Other zone rules may have chosen the last result, so its end counts, unless the place was moved away from it.
        let is_neighbour = |last| timetable.fits_some_rules(last) && !timetable.is_gap(last, Epoch(to - 1));
        let own = self.history.last_end().filter(|end| *end < to && is_neighbour(Epoch(end - 1)));
        own.unwrap_or_else(|| to.saturating_sub(timetable.last_step(Epoch(to - 1))))
    }
}

impl Slide<'_> {
    fn by_old_table(&mut self, head: &Head) -> Result<Checked, Rejection> {
        let mut table =
            if let Window::Format1Table(table) = self.window { table.clone() } else { Box::default() };
        let groups = table.apply(head, &self.advance)?;
        *self.window = Window::Format1Table(table);
        Ok(Checked { contents: vec![self.rows(groups, Vec::new())], stint: None, held: Held::Nothing })
    }

    /// Tables prove the window anew if it began on lanes, or if its relay no longer has the window before.
    fn by_new_tables(
        &mut self,
        root: &mut Root<'_>,
        tables: Option<&TableCache>,
        admit: impl FnOnce(Stint) -> Result<(), Rejection>,
    ) -> Result<Checked, Rejection> {
        let (before, advance) = (self.advance.schedule.first, self.advance.anew());
        let mut table = Arc::new(match &*self.window {
            Window::Table(table) if advance.plan.grows => table.reopened(),
            _ => TableWindow::new(advance.from..advance.schedule.first, advance.schedule.first > before),
        });
        let groups = table_cache::apply(tables, &mut table, &advance, root, admit)?;
        (self.advance, *self.window) = (advance, Window::Table(table));
        Ok(self.tabled(groups))
    }

    fn by_held_tables(
        &mut self,
        root: &mut Root<'_>,
        tables: Option<&TableCache>,
        admit: impl FnOnce(Stint) -> Result<(), Rejection>,
    ) -> Result<Checked, Rejection> {
        let Window::Table(table) = self.window else { return Err(OTHER_METHOD) };
        let groups = table_cache::apply(tables, table, &self.advance, root, admit)?;
        Ok(self.tabled(groups))
    }

    /// For the `groups` that the window's tables have just given.
    fn tabled(&mut self, groups: Option<Groups>) -> Checked {
        let Window::Table(table) = &*self.window else { unreachable!("tables have proven it") };
        let contents = Vec::from_iter(groups.map(|groups| self.rows(groups, table.patch.restated.clone())));
        self.amended_at = table.patch.amended_at;
        Checked { contents, stint: Some(table.stint), held: Held::Nothing }
    }

    fn by_lanes(
        &mut self,
        root: &mut Root<'_>,
        method: Method,
        admit: impl FnOnce(Stint) -> Result<(), Rejection>,
    ) -> Result<Checked, Rejection> {
        let usual @ Advance { plan, format, schedule, from, to, held_logs, .. } = self.advance;
        let (mut reader, old_head) = (usual.reader(), root.head().filter(|_| format == Format::One));
        let is_long = usual.renewal().is_some_and(|last| to > last);
        // A window that grows would be proven only from the cursor on.
        let restates = !is_long && plan.has_holes() && !plan.grows && reader.skip(RESTATES);
        let renews = is_long || restates;
        if renews {
            self.advance = usual.renewed()?;
        } else if plan.may_go_ahead() && from >= schedule.first && old_head.is_none() {
            self.advance.form = Form::read(&mut reader);
        }

        let (pass, none) = (self.advance.entering(), Lanes::default());
        let before = self.held.leaves().filter(|_| method == Method::Held && !renews);
        let (lanes, findings) =
            Walk::proven(pass, root.most_lanes(pass.scope), &mut reader, |walk| match old_head {
                Some(head) => format1::open_lanes(walk, head, method, before),
                None => {
                    walk.held_logs = held_logs;
                    open_lanes(walk, root, before.unwrap_or(&none))
                }
            })?;
        self.advance.naming = lanes.naming();
        self.amended_at = lanes.lanes.iter().map(|lane| lane.log.edge).max().unwrap_or(0);
        // `Plan::max_results` allows for only as many rows of a prefix as a query may name.
        if plan.is_prefix && lanes.lanes.len() > 2 * MAX_NAMED_LANES && self.advance.ends().count() > 1 {
            return Err(Rejection::Shape("it covers too many epochs"));
        }
        // Only now has the signature of a node been checked.
        self.history.check_timeline(root.serial())?;
        // A query that allows no symbol has the same results in every history.
        let stint = (old_head.is_none() && !lanes.lanes.is_empty()).then(|| root.stint(&lanes.siblings));
        stint.map_or(Ok(()), admit)?;
        let notices = Notice::among(&findings, &plan.filter)?;
        if restates && !netted::is_disturbed(&usual, &notices) {
            return Err(Rejection::Shape("no amendment disturbs the result that it proves anew"));
        }

        let contents = self.take_findings(&notices, findings, reader, renews)?;
        if to == schedule.first && !plan.is_prefix {
            *self.never_traded = lanes.never_traded(plan.symbols.as_deref().unwrap_or_default());
        }
        let is_held = to == root.epoch().0 + 1 && pass.keeps_lanes();
        Ok(Checked { contents, stint, held: if is_held { Held::Leaves(lanes) } else { Held::Nothing } })
    }

    /// Checks the leaving edge in `reader`, and then adds what has verified to the window, or to a new one if it `renews`.
    fn take_findings(
        &mut self,
        notices: &[Notice<'_>],
        findings: Vec<Finding<'_>>,
        reader: Reader<'_>,
        renews: bool,
    ) -> Result<Vec<Content>, Rejection> {
        let results = match self.window {
            Window::Trades(window) => {
                reader.finish()?;
                return Ok(window
                    .apply(&self.advance, notices, findings)?
                    .into_iter()
                    .map(Content::Trades)
                    .collect());
            }
            Window::Aggregate(window) if !renews => window.apply(&self.advance, notices, findings, reader)?,
            _ => {
                let mut renewed = AggregateWindow::default();
                let results = renewed.apply(&self.advance, notices, findings, reader)?;
                *self.window = Window::Aggregate(renewed);
                results
            }
        };
        let rows = |(groups, restated)| self.rows(Groups::Listed(groups, self.advance.naming), restated);
        Ok(results.into_iter().map(rows).collect())
    }

    fn rows(&self, mut groups: Groups, mut restated: Vec<Restated>) -> Content {
        if let Some(prefix) = self.prefix {
            groups.keep_prefixed(prefix);
            restated.retain(|interval| interval.symbol.starts_with(&**prefix));
        }
        Content::Rows(Rows::new(self.columns.clone(), groups).telling(restated).project(self.projection))
    }
}
