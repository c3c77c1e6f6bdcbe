//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use tickproof_sim::ms;

use crate::support::*;

/// A subscriber's old lease keeps its seat while it opens another.
#[test]
#[should_panic(expected = "were refused")]
fn nobody_is_refused_after_a_cut_by_a_relay_that_held_them_all() {
    let mut world = genesis(false, 1);
    world.relays[0].limits.subscribers = 110;
    world.kill(0);
    world.restart(0);
    world.run(5000);
    join(&mut world, 100, &[EVERY_SECOND]);
    for (is_cut, milliseconds) in [(false, 3000), (true, 8000), (false, 5000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    let refused = world.users.iter().filter(|user| user.was_refused_since(ms(8000))).count();
    assert_eq!(refused, 0, "they were refused");
}
