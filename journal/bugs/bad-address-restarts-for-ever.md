# A malformed address exited 1, so the units restarted it for ever

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** `--listen 0.0.0.0:a`, `--metrics 9101` and `feed_listen = "7001"` failed only when they were bound. A malformed `--upstream` ran.
- **Cause.** They were not checked at the start.
- **Fix.** They are, and exit 2. A name that does not resolve just now still exits 1.
- **Test.** `a_malformed_address_is_bad_input` in cli/tests/commands/changes.rs.
- **Cost.** None.
