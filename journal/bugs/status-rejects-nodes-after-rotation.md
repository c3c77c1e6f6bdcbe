# `status` rejected honest nodes just after a rotation

**Found by** an independent model tester of the operator's tools.

**Cause.** `feed.toml` retires the old key before the new key's first epoch has ended.

**Fix.** If a node shows a head under a retired key, `status` waits for an epoch and the lag that it allows, and asks again. A node that still shows one is said to have no later epoch.

**Test.** `status::no_node_is_blamed_just_after_a_rotation` in the commands' suite.

**Not chosen.** If `keys rotate` waited in place of `status`, relays could still be a moment behind.
