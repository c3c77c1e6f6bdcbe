# After a replacement, members no longer knew their home relays

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** On lines a fifth wider than one relay needs, 1 to 15 results of 400 were fresh.
- **Cause.** Each member shared out the relays by the upstreams in its node.toml, which never changed.
- **Fix.** It goes by the voters, in the order in which a replacement writes them to the feed file. A running relay [learns that order](all-members-replaced.md).
- **Test.** `members_tell_the_feed_who_they_are_after_a_replacement` in exchange/tests/exchange/upstreams.rs.
- **Cost.** A replacement may move other relays' homes too.
