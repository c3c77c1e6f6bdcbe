# A reader that follows the standard lost its id, and skipped results

- **Found by** an independent model tester of `serve`.
- **How it showed.** After two breaks between two bars, the second resume had no `Last-Event-ID`.
- **Cause.** A stream opened with an empty line and no id, which clears the reader's.
- **Fix.** A resumed stream opens with the id that it resumes from.
- **Test.** `a_resumed_stream_opens_with_its_readers_id` in cli/tests/commands/serve/cuts.rs. An older test counted a stream's ids for its results, and now counts the results.
- **Cost.** None.
