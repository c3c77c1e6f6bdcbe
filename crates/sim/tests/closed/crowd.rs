//! A crowd with tokens loses a relay.

use tickproof_sim::cases::{Crowd, Setup, passing};
use tickproof_sim::judge::assert_safe;
use tickproof_sim::{World, ms};

use crate::issuer::Closing;

/// Each relay has one core, on which a token takes as long as on a real one.
#[test]
#[ignore = "long"]
fn of_forty_thousand_holders_those_who_lose_their_relay_wait_under_600_ms() {
    let mut crowd =
        Crowd::settle(Setup { relays: 6, subscribers: 40_000, prepare: World::close, ..Setup::USUAL });
    let p99 = passing::lose(&mut crowd, 1, World::switch_off).p99;
    assert_safe(&crowd.world);
    assert!(p99 <= ms(600), "{p99:?}");
}
