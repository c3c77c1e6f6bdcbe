# Ending many queries stopped a relay's thread

- **Found by** an independent model tester of the relay.
- **How it showed.** Dropping 65,536 queries, oldest first, kept every other subscriber waiting for 11 to 25 s.
- **Cause.** A lease kept its queries sorted in a vector, so each removal or insertion moved the rest. Each read also looked through all of them.
- **Fix.** They are unordered, with an index once there are over 32. A request of a lease with over 1,024 waits its turn among the live updates, so they are looked through once for each pass.
- **Test.** `queries_come_and_go_in_any_order_at_the_same_cost` in relay/tests/relay/shares.rs.
- **Cost.** Such a lease's repairs and nonces no longer go first. The subscriber's own list is still a sorted vector, so ending tens of thousands of queries one by one is slow in its own process.
