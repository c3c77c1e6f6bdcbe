# A replaced member acknowledged a running publisher's trades

**Found by** an independent model tester of the operator's tools. Replaced members ran from earlier disks, with `--vouch`. When the real leader died, the publisher gave them a trade, and exited with 0.

**Cause.** A publisher never forgot an address, and took any certificate of a node. The operator's command did the same with the members in its file, and took a node's number on its word.

**Fix.** Members tell publishers the numbers of the nodes that have left, and a publisher checks the certificate against them at every reply. The operator's command checks a status against the certificate, and discards that of a node which another knows to have left.

**Test.** `outsiders::a_running_publisher_gives_a_replaced_member_no_trade` and `the_operator_does_not_believe_a_replaced_member_that_its_file_still_names` in the exchange's suite.

**Not chosen.** Dropping the old addresses would not do, since a successor may have the address of the member that it replaces.

**Cost.** One more field at the end of a reply, which earlier publishers ignore.

**A publisher that starts anew**, with a file that leads only to replaced members, sees exactly what it would see if they had never been replaced. But acknowledgements now wait for a relay, and a relay on the true history confirms none of theirs.
`repeated_replacements::a_replaced_member_acknowledges_nothing_to_a_publisher_that_knows_no_other` checks that. A feed with no relay, or a relay that follows the replaced members or lies, still lets them acknowledge.

**A second attempt** looked for anything that such members or the publisher could still learn. Relays hold the root key's revocation of each replaced member, but a relay that has it also has a later head than their disks, which halts them already.
So what remains is a feed with no relay, or one in which they reach only relays that never heard of the replacement or that lie. Every message that they and the publisher get is then the same as with no replacement.
