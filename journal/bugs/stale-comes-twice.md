# `stale` came twice with no fresh result between

- **Found by** an independent model tester of the clients and connectors.
- **How it showed.** A busy application got `stale`, five old results, and `stale` again.
- **Cause.** Any result made the verifier forget that it had said so.
- **Fix.** Only a fresh one does.
- **Test.** `stale_is_not_said_again_until_a_fresh_result_has_come` in core/tests/proofs/verifier.rs.
- **Cost.** None.
