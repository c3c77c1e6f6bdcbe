# An upstream could get an honest relay rejected with a lost history's cut

- **Found by** an independent model tester of clients.
- **How it showed.** After a rollback, an upstream attached the lost history's cut to the true epoch of the same number. The relay's subscribers rejected it.
- **Cause.** A cut's seal names only an epoch and a key.
- **Fix.** After its rebuild, a node checks the cut's length and its first signature against its own directory, and otherwise drops the cut. The seal ties the other signatures to that one, and each signs its stint's stamp. So no format changes.
- **Test.** `a_relay_that_is_given_the_cut_of_a_lost_history_does_not_use_it` in core/tests/proofs/bundles.rs.
- **Cost.** One more signature's check for each epoch that has a cut.

**What remains.** If one stint signs an epoch twice, and the two differ in no regular trade, the first signature fits both.
