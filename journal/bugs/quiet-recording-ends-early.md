# A quiet query's recording lacked its last 10 s

- **Found by** the developers, who had listed it as a known issue.
- **How it showed.** Stopping `watch --record` on a quiet `ON CHANGE` query dropped the proofs since its last event.
- **Cause.** Proofs were written only with an event.
- **Fix.** `watch` and Python's `close` write the rest.
- **Test.** `a_quiet_querys_recording_reaches_the_time_at_which_it_stopped` in cli/tests/commands/on_change.rs. As an expected failure it ran five times into one file, which could never pass, and stopped just as the next proof fell due. Each run now has a new file and lasts 15 epochs.
- **Cost.** None.
