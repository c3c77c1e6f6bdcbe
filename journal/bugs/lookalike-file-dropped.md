# `--resume` took another file's stream for its own

An independent model tester of publishing found it. A file that differed from an earlier one only in ignored columns was dropped with exit 0, and given the other's acknowledgements.

**Cause.** The stream's name was a hash of the trades alone.

**Fix.** The name also covers the ignored columns and the title. Since a new export of the same trades can differ in just those, the new name is not taken as proof of new trades: the resume is refused with both ways on. The local note also records a run that never started, which catches a file with the very same bytes. Starting anew on that note alone would double the rows of a user who forgot `--resume` and stopped the run in time.

**Test.** `publish::resuming::a_file_that_only_looks_like_an_earlier_one_is_not_taken_for_it`.

**Cost.** New names for files, and a survey of the streams before a file's resume, which needs an upgraded leader.

**After review.** With the longer name, a forgotten file that was exported again under another title passed for new. The exchange now also remembers the part of a forgotten name before its `~` (`a_forgotten_stream_s_family_is_not_taken_for_unused`). The last version's command knows only that part, and repeated a file that this one had published. The leader now refuses it (`resuming_a_family_s_name_does_not_repeat_one_of_its_streams`).
