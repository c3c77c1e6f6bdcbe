# A hole in the output made `watch --cursor` repeat results

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The zeros stayed, and the results after them were there twice.
- **Cause.** A damaged line was passed over as somebody else's.
- **Fix.** The file is cut from the event that has the first zero.
- **Test.** `a_hole_is_cut_off_with_the_results_after_it` in `crates/cli/tests/commands/outputs.rs`.
- **Cost.** None.
