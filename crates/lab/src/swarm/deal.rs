//! Deals a crowd's seats to processes.

use anyhow::Result;
use tickproof_core::proof::plan::Plan;

use super::Crowd;
use crate::bench::agenda::Agendas;
use crate::bench::run::Run;

/// Each hand gets an equal part of each group. Seats go round in turn, but those with a board go in runs by their time
/// of joining: only boards that began in one epoch are sent the same bytes, and only one process can compare them.
pub fn deal(run: &Run, crowd: &Crowd, hands: usize) -> Result<Vec<Vec<u64>>> {
    let agendas = Agendas::new(run)?;
    let book = |seat| agendas.seat(seat, crowd.subscribers, &crowd.ramp_ns);
    let mut groups = vec![Vec::new(); run.workload.subscribers.len()];
    for seat in crowd.seats() {
        groups[run.workload.group_of(seat, crowd.subscribers)].push(seat);
    }
    let (mut dealt, mut count) = (vec![Vec::new(); hands], 0);
    for mut seats in groups.into_iter().filter(|seats| !seats.is_empty()) {
        let asks = agendas.visit(&mut book(seats[0]), run.start_ns)?.asks;
        let has_board =
            asks.iter().flat_map(|ask| Plan::new(&run.feed.feed, &ask.query)).any(|plan| plan.uses_table());
        if has_board {
            seats.sort_by_cached_key(|seat| book(*seat).join_ns);
        }
        for (place, seat) in seats.iter().enumerate() {
            let hand = if has_board { place * hands / seats.len() } else { count + place };
            dealt[hand % hands].push(*seat);
        }
        count += seats.len();
    }
    Ok(dealt)
}
