# The advice for a stopped pipe signed every row twice

An independent model tester of publishing found it. A published day was piped again, and stopped before its first row. The message said to add `--resume --stream pipe-…`, and that made 200 trades of 100 rows.

**Cause.** The stream was opened and offered before the input had been compared, and a run with `--stream` was never compared.

**Fix.** A new stream is opened only after its first rows have passed the comparison, so no name is offered before then. A name that the command made up also counts as no name when the user gives it back.

**Test.** `publish::repeats::a_pipe_that_stops_before_its_first_row_is_offered_no_stream`. It also shows that a signal before the stream is open gives 130.

**Cost.** A new stream takes one or two more connections and commits before its first row.
