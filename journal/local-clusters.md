# Local clusters that leave nothing behind

`up`, `demo`, `bench` and the process tests all start real processes, pause them and kill them, often many clusters
at once. Two things must hold: no node outlives its launcher, and no cluster takes another's port.

## Ending nodes with the launcher

Cleaning up in `Drop` does not survive SIGKILL or an abort.

1. **A pipe.** Each node's standard input is a pipe from the launcher, and a thread exits when it closes. It is
   portable and needs no `unsafe`. A paused node reads nothing, but each leads its own process group, and POSIX
   sends SIGHUP and SIGCONT to an orphaned group with a stopped member. That looked complete (`21f099e`).
2. **It was not.** The test that pauses a relay and then kills `up` failed on its first run, at a load of 70. Two
   minutes later the relay was still there in state `T`, a child of init. The likely cause is that the kernel looks for
   stopped members once, at the moment of orphaning, and the SIGSTOP had not yet taken effect. That was not confirmed.
3. **The pipe, and on Linux a parent-death signal** (`ea9bbbd`). It had been passed over because it fires when the
   *thread* that started the child ends, and `bench` restarts nodes from pool threads. So one thread that never ends
   starts every node. Other systems keep the gap for a node paused at that instant.

Both are switched on by the environment and not by an argument, so that a node's `argv` also runs by itself.

## Ports

Binding port 0 and closing it leaves the port free until the node binds it, and again whenever a test has killed the
node. It also draws from the range that outgoing connections use. Passing open sockets to nodes would break
restarting by `argv`. So nodes get random even ports below 32,000, and the launcher listens on the odd port above each
for as long as the cluster lives. Another launcher fails to bind that and draws again. There is no lock file to go stale.

That left a gap between a stop of `up` and its next start, in which another test could draw the ports. The Python rig held the odd ports itself meanwhile, which every rig would have had to copy, and which still left an instant open.
Now each drawn port also gets a link in `/tmp` to its cluster's `cluster.toml`, and is not drawn while that file names it. Such a link cannot go stale: it means nothing once the folder is gone or made anew.
A loopback address for each cluster would work only on Linux, and a socket left in `TIME_WAIT` only for a minute.

## Ready

An open port says nothing about whether a relay has the feed. The launcher sends each relay a nonce and waits for
it to come back in a signed head, which needs the exchange, the feed and the relay all to work. On two cores, the
demo's seven nodes start, and later stop, in about 1.2 s together.
