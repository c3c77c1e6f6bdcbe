# A publisher did not learn the members from the leader

An independent model tester of the clients read it in the code. A publisher whose file named only the leader, or whose other members had been replaced, gave up when the leader died.

**Cause.** Only nodes that did not lead named the members, and only while a leader was looked for.

**Fix.** The leader names the others before it opens a stream, and whenever they change. It uses the message that followers use, so a publisher of the last version takes it too, at the price of one reconnection.

**Test.** `streams::a_publisher_that_knows_only_the_leader_outlasts_it` and `a_running_publisher_learns_of_new_members`.

**Cost.** One more message at each opening.
