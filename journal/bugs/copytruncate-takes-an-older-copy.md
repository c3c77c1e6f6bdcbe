# After `copytruncate`, `watch` went on from an older copy

- **Found by** an independent model tester of [that fix](copytruncate-loses-results.md).
- **How it showed.** With standard error in the same file, three rotations printed 41 epochs twice.
- **Cause.** I took every mark to end with the run's id. A run's first mark does not, and each file began with the same note.
- **Fix.** Only a mark whose last bytes hold that id identifies a copy. Another serves only while the run has passed no result, when no choice of copy can repeat one.
- **Test.** `an_earlier_rotations_copy_is_not_taken_for_it_although_both_start_alike`, and the next for the honest case.
- **Left.** A copy from before the run's first result has no id. An empty one looks like any empty file beside a true copy that has been compressed, and going on would then repeat results. So `watch` stops if the truncation came after that result. That is an expected failure in the same file.
- **Cost.** None.
