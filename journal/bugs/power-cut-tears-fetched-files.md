# The archive took torn fetched files for whole after a power cut

**Found by** an independent model tester of disks. The cut was modelled. The members then deleted their copies of 51 trades.

**Cause.** A fetched file was entered in its pack's table before any sync, and a start checks only the files after its checkpoint.

**Fix.** The folder's [record](../proven-files.md) lists a file before it is fetched, and drops it once it is synced. After a restart a listed file is checked and written again. That also covers a failed sync.

**Test.** `a_fetched_file_that_a_power_cut_tore_is_missing_after_the_restart` in the forest's `disks.rs`.

**Cost.** Two more syncs for each batch of fetched files.
