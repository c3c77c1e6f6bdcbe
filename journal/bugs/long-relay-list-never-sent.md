# A long relay list never reached subscribers by datagram

- **Found by** an independent model tester of the relay.
- **How it showed.** 45 s after its relay had a list of 2,048, a subscriber knew none of them.
- **Cause.** A list that fitted no train was dropped.
- **Fix.** The relay sends one of the lease's queries to a stream, where the list follows. It does that for 50 leases a second on each thread.
- **Test.** `a_list_that_fits_no_train_comes_by_stream` in sim/tests/subscriber/exits.rs.
- **Cost.** A connection for 20 s. A subscriber that can open none still lacks such a list, and changes relay at each try.
