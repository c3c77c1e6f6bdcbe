# Tests damaged a file's copies one after another

**Found by** reading the newest tests for races. It was never seen to fail.

**Cause.** `Cluster::damage` takes some milliseconds to find a file in a member's packs, and tests called it for one member after another. The scrub reads every file just after a start, so the first member could find its damage and fetch the second's copy in between. `after_a_restore_no_stream_starts_before_the_trades_that_were_taken_back_are_searched` does this just after a start, and needs both copies to be gone.

**Fix.** It finds all copies first, and then overwrites them together.
