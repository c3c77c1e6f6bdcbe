# One address that feigned loss made everyone stale

- **Found by** an independent model tester of the relay.
- **How it showed.** Forty leases left their marks unanswered and asked for repairs. The rate fell to 60 packets a second on an idle relay.
- **Cause.** Samples were not weighed by address, and one lease's losses cleared the others of suspicion.
- **Fix.** An address with several leases is believed only as far as other addresses bear it out, if those hold seven leases (relay/voices.rs). Its losses are ignored while it has over twice their share, and its delays are cut to twice their median. If it drowns them out, they are marked whenever they may be.
- **Test.** `feigned_losses_leave_the_rate_to_the_others` in sim/tests/subscriber/greed.rs.
- **Tried.** At first one other lease was enough. An independent model tester showed that one monitor beside a proxied relay then held its door open until most were stale (`one_monitor_does_not_hold_the_door_open_for_a_crowd_behind_a_proxy`).
- **Cost.** A count of leases for each address. That left [two cases](one-address-holds-most-leases.md) of an address with most leases.
