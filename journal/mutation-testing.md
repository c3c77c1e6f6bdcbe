# Mutating the trusted crate

**Problem.** At a221f76 eight checks could be removed with every test still passing, and one of them kept out a wrong count. Each now has a test that fails without it. Mutants look for more.

```sh
cargo install --locked cargo-mutants cargo-nextest
cargo mutants -p tickproof-core --test-tool nextest -j 8
```

Two passes over different files made 1,571 mutants. With the quick tests, 87 survived. Those were tried again with the slow tests, and new tests came in 70509f8, 31a2aa6, efc4855 and 616e0af.
The whole has not been run again since. These remained when last tried:

| Where | Mutant | Why it changes no result |
|---|---|---|
| Writers of labels and tiles | `\|` to `^` | The bits do not overlap |
| `put_leaf`, `put_changes`, `put_bars` | Another choice of encoding | They write proofs, and have since left the crate |
| `Stats::merge` | `<` to `<=`, `>` to `>=` | No two trades have one sequence number |
| `Walk::subtree`, `Climb::part` | The limit on depth moves by one | It only bounds the stack |
| `Walk::subtree` | `<<` to `>>` | The shift is by zero |
| `Walk::subtree` | Expects extremes beside every ladder | A node without them would then fail to hash to the root. No test has such a node |
| `Keyring::sharing`, `SignatureCache`, `Queue::push`, `Tree::update`, `TableWindow::rows` | Less caching or reserving, or more sorting | Only time or memory |
| `Verifier::accept_update` | `<` to `<=` | Only an age of exactly 0 ns differs |
| `Pieces::held_before` | `<` to `<=` | Its caller keeps only nodes that are cut, and one that starts at that edge is not |
| `AggregateWindow::slide` | `<` to `<=` | It sorts when it need not. The sort is stable, and each lane's pieces are in order already |
| `MAX_UNPROVEN_FINDINGS` | `<<` to `>>` | With no room, every proof is walked twice. Only time |

`Pass::leaving`, `Pass::cut_at`, the count of bytes in `Bundle::read` and the four fields of format 1 had survivors too. With tests of the rules' own figures in `rules.rs`,
`bundles.rs` and `limits.rs`, and the stored vectors, every mutant of them was applied again and caught. `Columns::clear` no longer exists.

## A second run

It took all of `verify/{work,root,lanes,ladder}.rs`, `window/table.rs` and `proof/plan.rs`, and whatever else had changed since 616e0af: 508 mutants that compile, and 8 of constants. A build for each would have taken
hours on five cores. So each function was compiled once with all its mutants, as `cargo mutants --list --json` gives them, behind a switch. The quickest tests then caught 458 in five minutes.

| Survivor | Now |
|---|---|
| A short fork of a ladder counts as no work | `work.rs`. A frame of them would have been read to its end |
| Lanes add nothing to the limit on nodes | `work.rs`. Only an ignored test had noticed |
| The limit on paths moves, or does not grow by the leaf | `siblings.rs` |
| Several hops within the first era | `shapes.rs`. A later check had come to hide this one from its test |
| A cursor that holds nothing reads as holding | `limits.rs` |
| A volume beyond 64 bits is not divided into lots | `limits.rs` |
| 16 in `codec.rs` that send more integers down the slow path, grow a buffer, or combine the same bits another way | Only time, or nothing |
| `Summary::encode`, `\|` to `^`; `Coding::lengthen`, less reserved; `Climb::part` and `TableWindow::rows`, as above | Nothing, or only time |
| A board forgets idle symbols at every step but that on which an era ends | Only time and memory. They are in no row either way |

None let a wrong result through.
