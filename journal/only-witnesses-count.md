# Only the operator's witnesses count

This supersedes [acknowledging-what-is-stored](acknowledging-what-is-stored.md).

## The problem

In 0.5.0 an acknowledgement could rest on one of two established witnesses, on half of the listed relays, or on nobody. Four places said who a witness was: `node.toml`, two files at each member, and a signed record that
relays passed round. Each mode had its own rule for a cold start, with `--vouch` on top. Five of the known ways to lose a trade or answer wrongly lay in the weaker modes, and each earlier fix had kept every mode alive.
Two more faults came of the same code. A leader that could not call the listed relays kept the lead for as long as the fault lasted, and with both witnesses down every member was ready and logged nothing.

## The rule

One entry of the log names the witnesses, and an epoch is safe once most of them have synced it. That is one number at each member, where there was a set of ranges that the members gossiped.

| Question | Chosen | Not chosen |
|---|---|---|
| How many | Three, of which two acknowledge | One of two, as before. Then one lost disk can take a trade, and every restart needs both |
| How they change | A joint entry, and a final one once both majorities have an epoch from after the first. So one command swaps a dead witness | Adding and removing in single entries. The old majority would not be known to have handed its epochs on |
| Who finishes a change | The leader, by itself | The command, whose interruption would leave both majorities needed for good |
| An upgraded log | Its first leader names the own relays on record, or the `witnesses` of `node.toml` | An order from the operator, which the members would have to wait for after they had written to their disks |
| Listed relays in a recovery | They are asked, and waited for only while they answer | Ignoring them. One may hold epochs that subscribers saw and no witness synced, and taking those back spares a `rewritten` |
| A restored log with older witnesses | The entry has the time of its change, and `recover` names the newer of the log's and `operator.toml`'s | Trusting either alone. Each can be the old copy |

Every member hears every witness, so each judges a stall for itself. It counts as not keeping up, which lets the handover for slow leaders serve here too.

## Measured

Real processes on loopback, a development build and a shared machine. Each is one run.

| Case | 0.5.0 | Now |
|---|---|---|
| The witnesses' calls to the leader are dropped | Not run. With listed relays, the lead stayed for all 70 s | The next trade is acknowledged after 2.8 s |
| Two witnesses are killed | Nothing shows in 20 s | All three members show it after 2.2 s |
| All members stop, are upgraded and start | | 0.9 s to the next acknowledgement |

## What it costs

With two of three witnesses down, trading stops. A feed off loopback needs three more machines, where it could have none.

## What went wrong

- A witness told only the nodes that it followed, and kept following a replaced member that still ran. The successor then showed a stall for good. It now also tells every member in the lineup, which the leader hands it.
- The gossip about witnesses had also carried the voiding of credentials to a member that was down. Members now ask each other for the times of issue alone.
- Taking lineups only from witnesses does not stop a thief of the newest signing key, who can hand one to a witness. A witness cannot tell that thief from the leader, which has no other credentials that it could check. It does stop a lineup that only a listed relay shows.

## A witness that trades wait for

Members serve history at a low priority, so that it never delays a head. A needed witness's catch-up was history too: on busy cores, 9,000 epochs once took 44 s.
Full priority for every witness would let a new archive take a core of each member for hours. So the operator's relays have a thread of their own for calls, and reading and packing leave the low priority only for a witness that lags while no majority keeps up.

## A witness that was replaced since the backup

A recovery waited for the witnesses of both the backup and `operator.toml`. But the folder records a change only once most of the new set hold everything that the old had confirmed. So if the folder's set is the newer, it alone must be heard and fenced. The replaced witness is still asked, and fenced if it answers.
