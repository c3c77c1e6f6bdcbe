# `--resume` took another file's stream for its own

An independent model tester of publishing found it. A file that differed from an earlier one only in ignored columns was dropped with exit 0, and given the other's acknowledgements.

**Cause.** The stream's name was a hash of the trades alone.

**Fix.** The name also covers the ignored columns and the title. Since a new export of the same trades can differ in just those, the new name is not taken as proof of new trades: the resume is refused with both ways on. The local note also records a run that never started, which catches a file with the very same bytes. Starting anew on that note alone would double the rows of a user who forgot `--resume` and stopped the run in time.

**Test.** `publish::resuming::a_file_that_only_looks_like_an_earlier_one_is_not_taken_for_it`.

**Cost.** New names for files, and a survey of the streams before a file's resume, which needs an upgraded leader.
