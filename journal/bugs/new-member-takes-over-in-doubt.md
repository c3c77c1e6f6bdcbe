# Replacing the only member halted the feed while a listed relay was down

- **Found by** a model that was testing relays on real processes, in about one run of ten.
- **Cause.** A new node starts empty, and so in doubt, until the next report of a majority that is not. `members replace` could remove that majority first. The node then waited for every relay, as after a restore.
- **Fix.** While the leader works, the command first gives the new node up to 10 s to work too.
- **Test.** `replacement::the_only_member_is_replaced_while_a_listed_relay_is_down` failed in five runs of six without the fix.
- **Not chosen.** Waiting without a limit, since a member must also be replaceable while the feed waits for another reason. A node that takes longer still ends its doubt by the relays, and says so.
- **Cost.** About 0.1 s at each replacement.
