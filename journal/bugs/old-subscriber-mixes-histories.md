# A subscriber of 0.3.0 could mix two histories

- **Found by** a reading of the changelog against the promises.
- **How it showed.** See [timelines](../timelines.md). That fix is in the subscriber, and relays went on serving those that lack it.
- **Cause.** A relay refused such a subscriber only for kinds and amendments.
- **Fix.** It also refuses one once the feed has a timeline or any stint. A relay cannot tell a stop from a rollback, so every stint counts.
- **Test.** `once_history_may_have_branched_an_old_client_is_told_to_upgrade` in relay/tests/relay/kinds.rs.
- **Cost.** Subscribers of 0.3.0 must upgrade after the first cold start or stall of 5 s. A lying relay can still serve them a mixture, which no relay's rule can prevent.
