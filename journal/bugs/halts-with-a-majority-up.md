# Halts with a majority up, which stay

Found by independent model testers. Each has a scene in `known-issues/`, waits without signing, and says why. These were argued, and no fix was built.

| Scene | Why it waits |
|---|---|
| `one_member_down_another_crashes` | The absent and the crashed member may have committed trades together, before the second's disk was put back. Neither running node can tell that from a plain crash |
| `restart_during_replacement` | The same, while the dead member may still vote |
| `clean_stop_of_both_survivors` | Positions live in the keepers' memory, since a copy of a disk would carry any mark on it. With three members, marks that a keeper voids durably might do, as only one disk may be old. With five, a node and one keeper may both be. That needs a new protocol and its model. A node now warns when it stops without leaving a position |
| `two_clocks_disagree` | Either may be the wrong one. Following the fast one signs the future, and following the slow one backdates trades and makes old results look fresh |
| `long_outage_recovery` | A day is 864,000 epochs, each signed and chained. Skipping them needs a new format, and taking trades sooner would backdate them. In one run a day took 133 s on four shared cores, `/readyz` counted down, and a publisher with 10 s of patience waited throughout |
| `starved_members_sign_late` | Nothing bounds the time from a stamp to its signature without a processor. The acknowledgement still follows the signature |
