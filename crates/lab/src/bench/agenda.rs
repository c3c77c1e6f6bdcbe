//! Draws what each simulated subscriber does: when it joins, which queries it asks when, and when it leaves.

use std::ops::Range;

use anyhow::Result;
use tickproof_core::Query;
use tickproof_core::proof::plan::Plan;
use tickproof_delivery::Start;

use super::run::Run;
use crate::market::{Market, Random};
use crate::workload::{Group, Interest, Span, Template, Transport};

/// The source of a run's agendas.
pub struct Agendas {
    run: Run,
    market: Market,
    /// For each group.
    interests: Vec<Vec<(Interest, Template)>>,
}

/// What is settled about a seat before anyone fills it.
#[derive(Clone, Debug)]
pub struct Booking {
    /// Which `[[subscribers]]` it belongs to.
    pub group: usize,
    /// How the workload has it reach relays.
    pub transport: Transport,
    /// When its first subscriber joins.
    pub join_ns: u64,
    /// The seat's own draws.
    pub random: Random,
    /// How long the seat counts as having been in use when its next subscriber joins.
    age_ns: u64,
}

/// What one subscriber does.
#[derive(Clone, Debug)]
pub struct Agenda {
    /// When it leaves.
    pub until_ns: u64,
    /// Its queries, in the order in which it asks them.
    pub asks: Vec<Ask>,
}

/// One query of one subscriber.
#[derive(Clone, Debug)]
pub struct Ask {
    /// As it was drawn.
    pub text: String,
    /// The same, parsed.
    pub query: Query,
    /// Epochs between its results.
    pub step: u64,
    /// Its first result.
    pub start: Start,
    /// When it is asked.
    pub since_ns: u64,
    /// It is owed every result whose window ends before this.
    pub until_ns: u64,
}

impl Agendas {
    /// Reads the workload's queries.
    pub fn new(run: &Run) -> Result<Self> {
        let market = run.market()?;
        let read = |interest| Template::new(&interest, &market).map(|template| (interest, template));
        let of_group = |group: &Group| group.interests().map(read).collect();
        let interests = run.workload.subscribers.iter().map(of_group).collect::<Result<_>>()?;
        Ok(Self { run: run.clone(), market, interests })
    }

    /// Seat `number` of `total`. Unless the workload has it join later, it joins within `ramp_ns`.
    pub fn seat(&self, number: u64, total: u64, ramp_ns: &Range<u64>) -> Booking {
        let workload = &self.run.workload;
        let group = workload.group_of(number, total);
        let mut random = Random::keyed(workload.seed.rotate_left(32) ^ 0x5ea7, number);
        let (join_ns, age_ns) = match workload.join_of(number, total) {
            Some(span) => (self.run.start_ns + span.draw_ns(&mut random), 0),
            None => (random.between(ramp_ns.start, ramp_ns.end), workload.age_of(group).as_nanos() as u64),
        };
        Booking { group, transport: workload.transport_of(number, total), join_ns, random, age_ns }
    }

    /// The agenda of the subscriber who takes a seat now.
    pub fn visit(&self, booking: &mut Booking, now_ns: u64) -> Result<Agenda> {
        let (age_ns, random) = (std::mem::take(&mut booking.age_ns), &mut booking.random);
        let draw = |template: &Template, at_ns, random: &mut Random| {
            template.draw(&self.market, self.run.market_ms(at_ns), random)
        };
        let mut firsts = Vec::new();
        for (interest, template) in &self.interests[booking.group] {
            firsts.extend(
                (0..interest.per_connection).map(|_| (interest, template, draw(template, now_ns, random))),
            );
        }
        // Nothing ends while subscribers connect, so the length of the ramp does not change the measured span.
        let (from_ns, end_ns) = (now_ns.max(self.run.start_ns), self.run.span().end);
        let stay = self.run.workload.subscribers[booking.group].stay;
        let (stayed_ns, left_ns) = stay.map_or((age_ns, u64::MAX), |stay| stay.draw_aged_ns(age_ns, random));
        let until_ns = from_ns.saturating_add(left_ns).min(end_ns);
        let mut asks = Vec::new();
        for (interest, template, text) in firsts {
            let Some(lasts) = interest.lasts else {
                asks.push(self.ask(text, now_ns..until_ns, stayed_ns)?);
                continue;
            };
            let gap_ns = |random: &mut Random| interest.gap.map_or(0, |gap| gap.draw_ns(random));
            // An aged subscriber is in a gap as often as gaps fill its time.
            let is_in = |gap: &Span| {
                let [asked_s, idle_s] = [lasts, *gap].map(|span| (span.0 + span.1).as_secs_f64());
                stayed_ns > lasts.0.as_nanos() as u64 && random.fraction() * (asked_s + idle_s) < idle_s
            };
            let mut next_ns = if let Some(gap) = interest.gap.filter(is_in) {
                from_ns + gap.draw_aged_ns(stayed_ns, random).1
            } else {
                let (lasted_ns, left_ns) = lasts.draw_aged_ns(stayed_ns, random);
                asks.push(self.ask(text, now_ns..until_ns.min(from_ns + left_ns), lasted_ns)?);
                from_ns + left_ns + gap_ns(random)
            };
            while next_ns < until_ns {
                let ends_ns = next_ns + lasts.draw_ns(random);
                asks.push(self.ask(draw(template, next_ns, random), next_ns..until_ns.min(ends_ns), 0)?);
                next_ns = ends_ns + gap_ns(random);
            }
        }
        asks.sort_by_key(|ask| ask.since_ns);
        Ok(Agenda { until_ns, asks })
    }

    /// A query that counts as `age_ns` old starts in the past, and catches up before the measurement.
    ///
    /// Age matters only once what leaves the window is what the subscriber saw enter. So it goes back no further than
    /// one window, and not at all if its first window would still be leaving when it ends.
    fn ask(&self, text: String, span_ns: Range<u64>, age_ns: u64) -> Result<Ask> {
        let (feed, query) = (&self.run.feed.feed, text.parse::<Query>()?);
        let (step, window_ns) = (Plan::new(feed, &query)?.step, query.window.duration.as_nanos() as u64);
        let first_ns = span_ns.start.saturating_sub(age_ns.min(window_ns)).max(feed.genesis_ns);
        let matters = first_ns < span_ns.start && first_ns + window_ns < span_ns.end;
        let start = feed.epoch_at(first_ns).filter(|_| matters).map_or(Start::Now, Start::At);
        Ok(Ask { text, query, step, start, since_ns: span_ns.start, until_ns: span_ns.end })
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::Epoch;

    use super::*;
    use crate::bench::run::SECOND;

    const START_NS: u64 = 100 * SECOND;
    const JOIN_NS: u64 = 90 * SECOND;

    /// Of the first two subscribers in each of 2,000 seats, for a run of a minute.
    fn agendas(window: &str, lines: &str) -> Vec<[Agenda; 2]> {
        let group = format!("share = 1\nquery = 'SELECT vwap FROM trades WINDOW {window}'\n{lines}");
        let run = Run::example(&format!("duration = '1m'\n[[subscribers]]\n{group}"), START_NS);
        let agendas = Agendas::new(&run).unwrap();
        let seats = (0..2000).map(|seat| agendas.seat(seat, 2000, &(JOIN_NS..JOIN_NS)));
        seats.map(|mut booking| [(); 2].map(|()| agendas.visit(&mut booking, JOIN_NS).unwrap())).collect()
    }

    #[test]
    fn an_aged_crowd_leaves_at_its_steady_rate_from_the_first_second() {
        let leavers = |lines| {
            agendas("1s", lines).iter().filter(|[first, _]| first.until_ns < START_NS + 10 * SECOND).count()
        };
        assert_eq!(leavers("stay = ['20s', '180s']"), 0);
        // With a mean stay of 100 s, a tenth leave in any 10 s.
        for lines in ["stay = ['20s', '180s']\nage = '3h'", "stay = '100s'\nage = '300days'"] {
            assert!((160..240).contains(&leavers(lines)), "{lines}: {}", leavers(lines));
        }
    }

    #[test]
    fn an_aged_query_starts_one_window_back_if_that_changes_what_it_is_sent() {
        let starts = |window, age| agendas(window, age)[0].clone().map(|agenda| agenda.asks[0].start);
        assert_eq!(starts("30s", "age = '3h'"), [Start::At(Epoch(600)), Start::Now]);
        assert_eq!(starts("2m", "age = '3h'"), [Start::At(Epoch(0)), Start::Now]);
        assert_eq!(starts("24h", "age = '3h'"), [Start::Now; 2]);
        assert_eq!(starts("30s", ""), [Start::Now; 2]);
    }

    #[test]
    fn other_queries_follow_each_other_while_the_groups_own_stays() {
        let also = "also = [{ query = 'SELECT low FROM trades WINDOW {seconds 1 9999}', lasts = '20s', gap = '5s' }]";
        let [Agenda { asks, .. }, _] = &agendas("1s", also)[0];
        let spans = Vec::from_iter(asks.iter().map(|ask| ask.since_ns / SECOND..ask.until_ns / SECOND));
        assert_eq!(spans, [90..160, 90..120, 125..145, 150..160]);
        assert!(asks[1].text != asks[2].text && asks[2].text.contains("low"));
    }
}
