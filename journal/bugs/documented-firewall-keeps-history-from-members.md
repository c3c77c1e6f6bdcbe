# Behind the manual's firewall, a member never got its history back

Found by an independent model tester of the exchange. An erased member was ready, and missed its old files for ever.

**Cause.** Members fetched history only from each other's `feed` port, which the manual opened to relays and the operator alone.

**Fix.** Once no missing file has come for 5 s, a member asks the others for them over their authenticated link, and checks each as it would from the feed. The manual's table now names members too.

**Test.** `crowding::a_member_gets_history_back_although_it_cannot_reach_the_others_feeds`, which failed before.

**Cost.** That way goes one file at a time, and does not count against `feed_bytes_per_s`.
