# One address that feigned loss made everyone stale

- **Found by** an independent model tester of the relay.
- **How it showed.** Forty leases left their marks unanswered and asked for repairs. The rate fell to 60 packets a second on an idle relay.
- **Cause.** Samples were not weighed by address, and one lease's losses cleared the others of suspicion.
- **Fix.** An address with several leases is believed only as far as other addresses bear it out (relay/voices.rs). Its losses are ignored while it has over twice their share, and its delays are cut to twice their median. If it drowns them out, they are marked whenever they may be.
- **Test.** `feigned_losses_leave_the_rate_to_the_others` in sim/tests/subscriber/greed.rs.
- **Cost.** A count of leases for each address. A relay wholly behind one proxy is steered as before. One that is nearly so, and whose few other subscribers do not cross its full link, no longer slows down for that link.
