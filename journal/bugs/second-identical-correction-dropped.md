# A deliberate second correction was dropped with exit 0

The manual admitted it, and an independent model reviewer of the known issues listed it. A price was corrected from 5 to 6, back to 5, and to 6 again. The last row counted as a repeat, so the feed kept 5 and the command only warned.

**Cause.** With no `id`, that row and a retry of the first run are the same bytes in the same state, and the leader chose one reading.

**Fix.** The leader refuses the file, and says to remove the row or give it an `id`. It does so only if the trade is back where the file's rows could change it again. It judges by the state after the file's new rows, so a run that is cut and repeated gets the same answer.

**Test.** `amendments::a_correction_that_was_undone_is_neither_dropped_nor_made_again_unasked` fails without it. The audit's checker now accepts that refusal, but only where its own record shows such an undoing.

**Cost.** Repeating an old file fails if one of its corrections has no `id` and has been undone since.
