# With no note, `--resume` under other flags repeated a file

An independent model tester of the connectors found it. `publisher.toml` was in a read-only folder, an interrupted run was resumed without its `--columns ref=id`, and 398 rows were signed twice.

**Cause.** Other flags make other trades, so only the note tied the file to its stream.

**Fix.** The stream's name also has a hash of the file's first rows as they are written, and of their count. A file is refused if a stream has that hash. At first only unfinished ones counted, but a tester of that fix interrupted a run whose rows had all arrived.

**Test.** `an_interrupted_file_that_is_read_with_other_flags_is_not_repeated_although_it_has_no_note`.

**Rejected.** A second place for the note would be lost with a container too.

**Cost.** A file whose numbers are respelt between two runs needs the `--stream` that the refusal prints. One with two sets of trades in different columns needs a `--stream` for each.
