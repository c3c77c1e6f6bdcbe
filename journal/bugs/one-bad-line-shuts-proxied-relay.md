# Behind nginx, one user's bad line kept every new user out, untold

- **Found by** an independent model tester of crowds.
- **How it showed.** One user had three connections on a jittery uplink. A joiner on a good line had no result and no refusal in 60 s, at a load of 0.003.
- **Cause.** An address's joiners waited while a quarter of its marks met trouble, and behind a proxy that address is everybody. On a stream the word to wait became a bare goodbye, so the subscriber never reported it.
- **Fix.** Joiners wait only if the address has 32 leases for each live thread, so that a few bad lines are under a quarter of them. A stream gets the word to wait before it closes, so the application has a refusal after 20 s.
- **Test.** `a_few_on_a_bad_line_keep_no_joiner_out` and `a_joiner_whom_the_crowds_trouble_keeps_out_is_told` in sim/tests/subscriber/shared_address.rs.
- **What failed.** Deleting the rule was the first idea. But it is all that stops a crowd from overfilling a proxy's link. Counting the troubled marks failed too, since merging ends each spell of trouble before they are many.
- **Cost.** A proxy's link that fewer subscribers can fill is overfilled until there are that many.
