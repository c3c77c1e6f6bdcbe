//! Subscribers leave a relay that is slower than others, and no other.

use tickproof_sim::Transport::{Browser, Datagram};
use tickproof_sim::cases::Setup;
use tickproof_sim::cases::starved::{SHARED, SLOW, STARVED, all_late, slow_tenth};

use crate::runs::judge_with;

#[test]
#[ignore = "sweep"]
fn a_relay_that_is_steadily_or_often_slower_loses_its_subscribers() {
    judge_with(&[Datagram, Browser].map(|transport| Setup { transport, ..STARVED }), &SLOW, slow_tenth);
}

#[test]
#[ignore = "sweep"]
fn few_seek_a_quicker_relay_if_all_are_as_late() {
    judge_with(&[STARVED], &SHARED, all_late);
}
