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

**Still to be given a test or a reason:** the bounds in `Pass::leaving`, `Pass::cut_at`, `Pieces::held_before` and `AggregateWindow::slide`; the count of bytes in `Bundle::read`; `MAX_UNPROVEN_FINDINGS`;
`Columns::clear`; and four fields that the readers of format 1 fill.
