# Waiting streams stalled the feed

**Found** by starting 640 jobs of one publisher at once, each of six rows at one a second, while another publisher sent single trades.

**Cause.** A stream beyond the publisher's 64 was told so and hung up on, and called again after 50 ms. Each call is a TLS handshake on the threads that also sequence.

**Fix.** Such a stream keeps its connection and waits in line, at followers too, and is told why twice a second. Waiting connections may take half of a node's connections, and each publisher always has 32 places.
The leader answers four of a publisher's surveys at a time. The command asks only for its own stream, where it had all listed twice, and it backs off to 2 s when a node hangs up.

The member, its relays and the subscriber shared one core, and the jobs had two others. The machine's other cores were busy. The three kinds of run alternated. The new program was not a release build.

| Member | Jobs | Jobs that ended | The other publisher's slowest trade | Oldest result | The member's processor time |
|---|---|---|---|---|---|
| 0.5.0 | 0.5.0 | 116, 64 and 64, in 43 to 45 s | Over 30 s, each time | 23.5, 14.2 and 18.8 s | 42 to 43 s |
| New | 0.5.0 | All, in 11 to 12 s | 0.2, 0.3 and 0.3 s | 0.1 s | 5.1 to 6.0 s |
| New | New | All, in 11 s | 0.2, 0.2 and 0.3 s | 0.1 s | 4.7 to 5.3 s |

So the member's change is the whole cure here. The command's changes matter only beyond 2,048 waiting jobs, where a node must still hang up, and jobs of 0.5.0 would again call every 50 ms.
