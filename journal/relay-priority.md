# The feed before subscribers

**Problem.** In [the run of 2 million](two-million.md), a storm of requests filled the relays' processors. Rebuilding was one thread among a dozen of about equal weight,
so it fell behind, which kept every subscriber asking.

**Trial.** A real relay on one core, at 400,000 trades/s with a burst of three times that. For 16 s, 10,000 subscribers of the standard mix each asked again for a first window four
times a second (`examples/storm.rs` of 713b5ee). One run each, on a busy machine. Four threads on one core stand for a machine whose cores are partly withheld.

| Niceness of live threads, and of the backlog | One live thread: rebuilding waited for the core | Epoch's end to rebuilt, p50 and p99 in ms | Four: waited | p50, p99 |
|---|---|---|---|---|
| 0 and 5, as before | 19% of the time | 50, 244 | 81% | **959, 3,477**, and 30 epochs behind at the end |
| **5 and 10** | 6% | 37, 127 | 41% | 80, 909 |
| 10 and 15 | 2% | 35, 104 | 14% | 60, 373 |

**Choice.** 5 and 10. With the default of a thread a core, rebuilding then gets two thirds of a lone core, and all that it can use of two. Lower still protects it better,
but niceness also counts against other programs in the same session or control group: at 10 a live thread gets a tenth of a core that it shares with one of them, and at 5 a quarter.
The systemd unit starts the relay at −5, which undoes that.

| Not built | Why |
|---|---|
| Raising the feed's priority | It needs a privilege |
| Live threads that pause while an epoch waits | It costs nothing against other programs, but would idle cores that rebuilding cannot use |

Rebuilding shares two locks with those threads, the backlog's and each mailbox's. Nobody proves, reads or frees under them, and while it waits for one, the holder competes only with its own kind.

The first storm answered no marks. The relay took that for a full link and sent next to nothing, so its core stayed half idle.
