# Faults on many machines

**Problem.** On separate machines, scripts injected the faults. [Three runs](two-million.md) were spoilt by that: one lost its leader 3 s late, one lost no power at all, and one had all three members cut off.
The report also watched only the subscribers' machines, and a reader had to work out from it whether a run had passed.

| Option | Verdict |
|---|---|
| Better scripts, started from one place | A command can take many seconds to reach hundreds of machines, and scripts outside the project have no test |
| A coordinator that tells each machine when to strike | It needs a protocol, and a silent machine would not hear when to come back |
| **Each machine reads the workload and strikes itself by its own clock** | Chosen. The clocks must agree in any case. Each records how late it struck, and the merge fails a run in which that passes the slack |

A killed process is too kind a fault, because its kernel answers with resets. So the machine first drops the feed's ports in its firewall. The ports are set elements with a timeout, so the kernel ends the silence even if the benchmark dies.

Faults on relays became shares, so that one file serves 12 relays and 240. One site of the 54 honest ones has only 37,000 of 2 million subscribers, so the fault that must displace 40,000 takes two sites.
The pass conditions are in the workload, as goals. `recovery_ms` had blamed the leader's loss for a hiccup 46 s later, so goals use the time until five good seconds in a row. The old figure stands beside it.

## What the first runs showed

- **Nobody was served, yet every fault "recovered" in 0 ms.** The operator's relay had been started without the members as its upstreams, and no result was owed to a query that never began. The new figure counts the results that such queries go without.
- **Silent machines failed the run,** since every machine asked who led before the leader's fault. Only those that need the answer and can get it now ask.
- **Ten of 200,000 were "behind" because they left.** They were still late 3 s after a cut, and so never showed a result on time, while equally late subscribers who stayed were held.
  Excusing leavers would hide one who never catches up. So the judge is unchanged, and a subscriber who is late after a fault stays up to 10 s longer.

## The hour

The first `hour.toml` could not have shown a level. Members keep summaries for 20 times the retention, which was 200 minutes, and relays keep them for 26 hours. It also restarted every node in turn, which hides a leak.
Everything now fills within half an hour, and only one relay and one member are ever restarted. The figure is the growth of the peak from the middle third to the last, since a fitted slope would follow the sawtooth of restarts and deletions.

One small run, of 400 subscribers and 8,000 trades/s at 69ea86c5, held everyone and met the goals. Both disks and the members' memory were flat after half an hour.
The largest relay's memory peaked at 353, 389, 411, 421, 423 and 439 MiB in each ten minutes. That is within the goal of a tenth, but it had not stopped rising.

## A share of every machine

A cut of two fifths first took whole machines. Afterwards those 8 of 20 had all the catching up to do, and stayed full for 200 s while relays were at a load of 0.4.
Subscribers on one machine share its address, so each now takes its ports from a band that depends on which faults hit it, and the firewall drops that band. Dropping packets inside the swarm would have left out TCP's backoff.
