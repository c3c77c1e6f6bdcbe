# A panic in one query's proof stopped the whole relay

- **Found by** an independent model's review of the design.
- **How it showed.** A plain query aborted a relay that held a lost history's files. Its subscriber would then take that query to the next relay.
- **Cause.** Release builds aborted at any panic.
- **Fix.** Builds unwind, and a hook aborts at every panic outside a query's proof. After a panic in a live bundle, each of its queries is proven by itself. A task that panics is logged, counted and refused as `busy`, which never ends a query.
- **Test.** relay/tests/relay/panics.rs, and `only_a_panic_in_a_proof_is_survived` in proving/src/panics.rs.
- **Cost.** Release builds now carry the code for unwinding. Its effect on speed was not measured.
