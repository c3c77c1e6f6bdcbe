# A subscriber never left a frozen relay while another of its queries was refused

- **Found by** an independent model tester of relays.
- **How it showed.** A watchlist of 150 symbols had no result for 100 s, with two healthy relays listed.
- **Cause.** A candidate was asked for the overdue queries that fit a datagram, and for another only if none did. The refused query was always overdue, and always fitted. About ten stuck queries could likewise fill the datagram.
- **Fix.** The most promising query decides how a candidate is asked: first those that are not set aside, then the least refused. A long search also draws one at random, since a fixed rotation could always bring a query to the same relays.
- **Test.** `nor_does_it_hide_a_query_that_fits_no_datagram` and `nor_do_so_many_that_they_fill_one` in sim/tests/subscriber/neighbours.rs.
- **Cost.** None.
