# A witness confirms epochs that it never stored

**Found by** an independent model tester of the wait for witnesses. A trade waited for 30 s, and a witness that keeps 10 s then returned with a new folder. The trade was acknowledged, and a restore lost it.

**Cause.** A receipt's run begins after the last file that the relay still means to fetch, so it covers whatever is past the relay's retention. That lets `--resume` of an old stream go on under a leader that does not know what was acknowledged.

**Still open.** The scene `witness_confirms_expired_epochs` is expected to fail. No fix has been built. Beginning the run at the relay's oldest file would make such a resume wait for ever, unless the log also recorded how far epochs have been confirmed.

The same tester showed two more losses. One is a rollback of the members and of every answering relay to before the first witness (the scene `rollback_to_before_any_witness`), which gives the members the same inputs as a restart of a feed that never had one.
The other is a rollback while the trade's only witness is erased. No copy is left then, but the members should wait for the operator instead of signing. They do not, so that one witness's new disk cannot halt a restart.
