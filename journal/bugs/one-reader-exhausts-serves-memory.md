# One reader of a large window aborted `serve` for all

- **Found by** an independent model tester of suspected faults.
- **How it showed.** `SELECT * FROM trades WINDOW 1h` took over 1 GiB after 70 s of trading.
- **Cause.** The limits counted subscriptions, and not bytes.
- **Fix.** Results share half of the process's memory. A list of trades is weighed as its trades arrive, and may take half of what is free. An answer to `/query` counts until it is sent.
- **Test.** `a_window_that_is_too_large_for_the_servers_memory_ends_only_its_own_reader` in cli/tests/commands/serve/cuts.rs.
- **What failed.** Weighing the bytes of the proof. An independent model tester of the fix had an empty result with a `side` condition refused as over 61 MiB.
- **Cost.** The weight is an estimate, of 640 bytes a trade, so a window can be refused that would just have fitted.
