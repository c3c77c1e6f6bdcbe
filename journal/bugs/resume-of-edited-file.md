# `--resume` of an extended file signed its rows twice

An independent model tester of the whole system found it. With the note out of reach, the edited file was a new stream, and started at row 1.

**Cause.** Only a local note tied a file to its earlier name.

**Fix.** The leader lists the publisher's streams with their hashes. A file with no stream of its own is refused if it begins with all of another's rows, with its first eight, or ends before they differ. One shared row is too little: days can open with the same trade.

**Test.** `publish::resuming::a_file_that_was_extended_and_moved_is_continued_and_not_repeated`, and `survey::tests`.

**Cost.** A new file that truly begins so needs a run without `--resume`. A new request and reply in the publisher's protocol.

**After review.** The list came as one message, which a slow line could not carry within a call's two seconds. Each stream now comes by itself (`a_survey_that_takes_seconds_of_its_line_arrives`). A stream with no fingerprint is found by hashing the file's first rows into its name. An edit among the rows of a stream from an earlier version cannot be found, since nothing was kept of its first rows alone.
