# New disks, new members and rollbacks forgot the archive

**Found by** an independent model tester of the operator's tools. After each member had had a new disk, a cold start signed without the archive. New members waited for its former address, or for a replaced member. Another tester showed the same for a rollback to before `archive set`.

**Cause.** The record of own relays went once to the running members' disks. A `node.toml` took each upstream that it did not know as a member for a relay.

**Fix.** Members merge their records four times a second, and strike out any member's feed address. The leader signs the record and hands it to every relay, from which a cold start takes the additions.
A list under the root key was planned. The signing key serves instead, since only the members see that an own relay has begun to run.

**Test.** `doubts::witnesses::members_that_each_get_a_new_disk_remember_an_own_relay` and `a_listed_relay_tells_rolled_back_members_of_a_later_own_relay`.

**Cost.** One new call in the feed, on which relays of 0.4.0 hang up, and the file `witnesses.bin`.
