# Amending at the exchange

## The problem

A bust must be safe to repeat after any failure, and must survive whatever an acknowledged trade does. Its record restates the trade's epoch after all earlier amendments, so the record is true only in one place in the log.
[Netting amendments](netting-amendments.md) covers what subscribers do with it.

## How a repeat is recognised

| Option | Outcome |
|---|---|
| Streams with row numbers, as for trades | Rejected on paper. A restore forgets the streams, and that is just when an operator runs a file again |
| A table of all amendments in the replicated state | Rejected on paper. It grows in every snapshot, and lacks what is taken back from relays |
| Compare each row with signed history | **Chosen.** Backups, mending and recovery needed no change. The price is that the `id` is signed, and so public |

## How a record keeps its place

The leader commits records with the version from which it made them. The exchange's model `amendments` explores two leaders, page ends and history that is taken back, and shows each simpler rule failing.

| Rule | What the model finds |
|---|---|
| Trust the leader, or count the open page's records | A record follows others than it was made from |
| Keep the version when history is taken back | The same |
| Make each page a new version, which was the first idea | A request that takes longer than a page to read is refused although nothing has changed |

The version rises at a take-back only once amendments are enabled. Otherwise a node that replayed an old log would differ from one that started from an old snapshot.

## The leader's time

These are single runs on three shared cores of a busy machine. The rows lie in 300 epochs of 40,000 trades each.

| Rows | Reading the file | Also comparing it with the feed, twice | Until all are signed | A repeat | A repeat from a frame |
|---|---|---|---|---|---|
| 1 | 0.01 s | 0.02 and 0.04 s | 2.2 s | 0.05 s | 0.01 s |
| 10,000 | 0.04 s | 0.97 and 0.66 s | 11 s | 0.09 s | 0.24 s |
| 100,000 | 0.5 s | 1.9 and 3.4 s | 83 s | 0.57 s | 0.48 s |

Signing waits for pages of 4,096. Each busy epoch takes about 2.5 ms to read, so rows in 50,000 epochs would have outlasted a publisher's patience at every attempt. The leader now reports its progress.

## Busts under load

`workloads/busts.toml` busts one trade of the busiest symbol, and then 10,000. The exchange, one relay and the swarm shared three cores of a busy machine. No result was wrong in any run that reported.

| Build | Subscribers | Held | Other symbols' worst p99 wait |
|---|---|---|---|
| Every netting query reads the records, without the group of alerts | 10,000 | 0, with 984 refused | 556 ms |
| Unfiltered aggregates read only each epoch's final bar, without that group | 10,000 | 10,000 | 82 ms |
| The same, with the whole workload | 10,000 | 10,000, 10,000 and 9,600 | 107, 92 and 242 ms |
| The same | 25,000 | 0, 0 and 0 | 373, 560 and 610 ms |
| The same with no busts, run alternately | 25,000 | 24,955, 25,000 and 24,995 | 128, 156 and 132 ms |

In the first build each netting subscriber of the symbol read 3 MB, which the final bars cut to about 45 kB. A `SELECT *` of the symbol still reads every record under either table, which is about 300 kB.

Each late run named the swarm and the machine as its limit, while the relay used at most one core. So these runs do not show whether a relay alone would keep the others on time.
To tell, eight real subscribers of other symbols ran beside the 25,000. That failed: one run was late before any bust, and two had not ended after 120 s, for a reason that was not found.
