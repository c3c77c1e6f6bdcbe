# With many threads a large update was refused for ever

- **Found by** an independent model tester of the relay.
- **How it showed.** With `--threads 32` the only subscriber never got an update of 10 MB.
- **Cause.** Each thread had a fixed part of the memory for unsent proofs.
- **Fix.** The threads count it together. A lease is closed only when the total is exceeded, and only on a thread that has more than its part.
- **Test.** `many_threads_have_room_for_an_update_above_one_threads_share` in relay/tests/relay/shares.rs.
- **Cost.** An atomic addition in a turn that changed the amount.
