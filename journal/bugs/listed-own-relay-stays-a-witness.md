# A relay that was both listed and the operator's stayed a witness

**Found by** an independent model tester of the operator's tools. After one `relays remove`, the next cold start waited for it.

**Cause.** The command took each address either off the list or off the record of own relays.

**Fix.** It does both, unless `feed.toml` names the relay as the archive or an upstream, and then it says so.

**Tests.** The scene `removed_relay_stays_a_witness`, which failed before.
