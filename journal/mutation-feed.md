# Mutating the checks that a relay makes on its upstream

**Problem.** A check that no test needs can be lost unnoticed. `cargo-mutants` 27.1 changed each operator, guard and result in the code that reads, checks and blames what an
upstream sends. Whom a relay follows, and the serving side, were left out. From the repository's root, in about 8 and 16 minutes:

```sh
S=crates/feed/src
cargo mutants -p tickproof-feed -j 3 --timeout 90 -C --test=simulation \
  -f $S/receiver/chain.rs -f $S/receiver/intake.rs -f $S/wire/parcel.rs -f $S/wire/datagram.rs -f $S/wire/codec.rs \
  -- -- upstreams:: pieces::
cargo mutants -p tickproof-feed -j 3 --timeout 150 -C --test=network \
  -f $S/follow/errands.rs -f $S/follow/floor.rs -f $S/follow/rebuild.rs -f $S/roster.rs -f $S/fill.rs -f $S/wire/socket.rs -f $S/caller.rs \
  -F 'errands.rs|floor.rs.* load|Roster::(open|offer)|fill.rs.* fetch|read_frame|read_reply|time_for|read_epochs|Source::blame|Worker::work'
```

| | Mutants that compile | Survived at first | Survive now |
|---|---|---|---|
| Live epochs, heads and time proofs | 184 (182 at first) | 49 | 3 |
| Checkpoints, files, lists and frames | 60 | 18 | 9 |

Three of the second kind make a test hang, and count as caught. No survivor let an unsigned epoch through. These are the mutants that mattered, and each now fails a test:

- A stale but genuine checkpoint was taken, or another feed's went unblamed.
- Later epochs excused an upstream that withheld the next one.
- A file that a liar had spoiled was reported as expired.
- An upstream with the relay's own history was left as a fork.
- A call for epochs took them under any number, and a frame could trickle for ever.
- Most rules for when an upstream is late could be changed, and the chain need not restart after a checkpoint.

`take_beat` was mutated again after it had changed, and the tests caught 23 of 24.

## Survivors

| Where | Change | Why no answer changes |
|---|---|---|
| `intake.rs`, `REORDERING` | 2 ms becomes 1 | It only tunes when a repair is asked for |
| `take_beat` | `>` to `>=` on the time | A nanosecond |
| `Roster::offer` | `<` to `<=` | The same comparison was made before the lock. It matters only if two signed lists of one serial race |
| `try_jump` | `<` to `<=` | A checkpoint of exactly the oldest epoch allowed is passed over, and the next is taken |
| `Worker::work`, 6 mutants | The guards against epochs and checkpoints that a jump has overtaken | The forest refuses an epoch out of order, every checkpoint is verified, and no view is shown that ends earlier than the last. A further jump would cost time. No test forces that race, or an epoch that is signed and does not rebuild |
| `read_reply` | The arm for a hang-up | Only the error's wording |
