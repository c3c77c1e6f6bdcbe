# Runs beyond 64 failed with no fault

An independent model tester of the exchange found it. Some of 100 runs at once lost their acknowledgements.

**Cause.** That of [backfill-kills-live-stream](backfill-kills-live-stream.md).

**Fix.** The same.

**Test.** `streams::other_streams_do_not_erase_a_stream_s_acknowledgements`.

**Cost.** The same.
