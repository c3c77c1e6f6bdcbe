# One reader's made-up id hid an amendment from other readers

- **Found by** an independent model tester of `serve`.
- **How it showed.** A new reader and `/query` got a bar without its `restated`, after a third party had resumed from an epoch between two bars.
- **Cause.** A merge copied that reader's shortened result into the live subscription, past the check for such ids.
- **Fix.** The first result after a reader's id is never shared. The check for odd ids is gone.
- **Test.** `a_new_reader_is_told_of_a_whole_step_after_another_has_resumed_within_it` in cli/tests/commands/serve/streams.rs, which now also runs beside a live reader.
- **Cost.** A new reader that comes in the step after a resume has the result proven again.
