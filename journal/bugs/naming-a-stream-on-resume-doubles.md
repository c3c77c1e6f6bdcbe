# Naming a stream, or changing its publisher, signed its rows again

The manual admitted it, and an independent model tester of known issues showed it. 150 rows became 250 trades by the manual's `--stream NAME --resume` after a run with no name, and 400 when that job got a new publisher's file.

**Cause.** A named stream was compared with nothing, and no stream with another publisher's.

**Fix.** The leader refuses to start a stream that begins like one of any publisher, unless their names say that they differ. It does so at the first batch, so Python, Rust and older commands are covered. The command asks beforehand, so a refusal leaves `--acks` alone.

**Not chosen.** Continuing the unnamed stream under the new name would skip rows on likeness alone, and so drop a new batch's first row if an earlier batch consisted of an equal one.

**Test.** `publish::repeats::resuming_under_a_new_name_never_repeats_a_run_that_had_none` and `a_job_that_gets_another_publisher_s_file_does_not_start_again`. Two tests of backups and one of revocation published the same rows through a second publisher and expected success. They now expect the refusal, and then succeed with new rows or a new name.

**Cost.** Two publishers that use one name for streams that begin alike are refused, and must choose different names.

**A wrong guess.** At first one unnamed trade with no ref refused every named batch that began with an equal one, as an independent model tester of the fix showed. An unnamed stream now counts against a name only if it has eight rows or a ref. That tester also showed that two publishers which start together both publish, because each is compared only with applied entries. That has [its own entry](two-publishers-start-together.md).

**Second fix.** That exception signed fewer than eight rows twice, and a name without `--resume` did so for any number. No run is unnamed any more. The command compares a new stream with the unnamed ones of earlier releases, however short they are and with or without `--resume`,
and only `--new-trades` overrules it. The tests are now in `publish::unnamed`, where `a_short_unnamed_input_with_no_refs_is_known_when_it_gets_a_name` was an expected failure.
At first only the command compared, and only with its own publisher's streams. An independent model tester of the fix then doubled an input through Python, and through another publisher.
The leader now compares for every upgraded client (`neither_a_library_nor_another_publisher_repeats_an_unnamed_input`). A chance likeness can therefore refuse any publisher's new batch, which then needs the flag.
The tester's script was rerun with release 0.4.0 making its unnamed run, and with the job following the refusal's advice.

**The message.** An independent model tester of upgrades gave an unnamed pipe a name, with its own `--acks`. The run was refused for that file, before the check that gives the stream's old name. The file is now checked last.
`an_unnamed_pipe_s_name_is_offered_to_a_run_with_its_acks` fails without it. At first that made every idle pipe with the wrong `--acks` wait for its first row, as another tester found. Only a publisher that has unnamed streams waits for that now.
