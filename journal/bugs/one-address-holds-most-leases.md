# An address with most leases was believed about others, or not about itself

- **Found by** the expected failures that the fix for [feigned loss](feigned-loss-makes-others-stale.md) left.
- **How it showed.** Beside 100 leases that feigned loss, two other subscribers waited up to 10 s, and no joiner got in within 30 s. Its turn never came, so the seventh lease that would have ended it never opened.
  With seven others, a proxy's crowd was doubted, and the door stayed open while its link was full.
- **Cause.** One threshold decided whether an address spoke for everybody or for nobody. No threshold can tell a liar from a proxy.
- **Fix.** Such an address speaks for itself. While it has cut the rate, up to 16 leases of other addresses get their turns outside that rate, if their own marks are well, and their strangers are answered out of turn (relay/spared.rs).
  While it is doubted, its joiners pass a second door, which goes by its own marks, and its leases are told that the relay is full.
- **Test.** `a_rate_that_feigned_losses_have_cut_does_not_bind_a_few_others`, `the_operators_limit_binds_those_few` and `seven_monitors_do_not_either` in sim/tests/subscriber/greed.rs. The first replaces an expected failure that asked for a low load figure. That figure stays high, so the test asks for results on time and joiners let in.
  With real processes, two subscribers beside 40 such leases both turned stale and had 240 of 400 results fresh. With the fix they had all 400.
- **Tried.** The second door first went by probes. Their eight witnesses are the first leases, which were the monitors. Doubting an address on the word of one other would leave a crowd behind a NAT with no rate.
- **Cost.** A second pair of token buckets for each packet, so that `--max-bytes` binds the few. The heaviest leases are not spared. A doubted address's link does not cut the rate, which `a_relay_slows_down_for_a_proxys_full_link_beside_seven_others` expects. Behind a queue of 20 ms, a tenth of its results then stayed late for 40 s after the link had recovered. A cure needs a rate and queues for each address. A relay that spares takes connections although work waits, unless its processor is full.
