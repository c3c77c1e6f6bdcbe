# Other streams erased a running one's acknowledgements

An independent model tester of publishing found it. A live pipe failed beside a backfill, and could not be resumed.

**Cause.** Only the 64 streams used last kept acknowledgements, sent or not.

**Fix.** A publisher's newest 163,840 are kept, whichever streams they are in. A resume that needs older ones says how to go on without them.

**Test.** `streams::other_streams_do_not_erase_a_stream_s_acknowledgements`, and `publish::resuming::a_run_whose_acknowledgements_are_no_longer_kept_is_told_how_to_go_on`.

**Cost.** Up to a quarter more acknowledgements in a snapshot.
