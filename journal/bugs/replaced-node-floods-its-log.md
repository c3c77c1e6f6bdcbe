# A replaced node that two members refused logged 17 lines a second

- **Found by** an independent model tester of the last fixes.
- **Cause.** A refusal ends its connection, so each member refuses in every other round. The node named the last refuser, and logs each change of its reason.
- **Fix.** It names the lowest member whose refusal stands.
- **Test.** `successors::a_replaced_member_that_several_refuse_keeps_naming_one`. A first version passed without the fix, since the two refused in the same rounds. It now cuts one off for a while, and failed.
- **Cost.** None.
