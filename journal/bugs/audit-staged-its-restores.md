# The audit passed a build whose restores lost trades

**Found by** independent model testers, whose faults the audit had not found in 2,224 of its own. It restored only with every relay answering at once, and never failed for a backup that failed.

**Fix.** It now restores beside a survivor, with a stale relay, the others late, the key lost and a rotation at a random moment. It also restores from one relay that is listed only behind a web server and behind a forger,
after an outage longer than that relay's retention (`audit/faults/disasters.py`, `fronts.py`). A backup that fails while every probe finds a working majority breaks a promise (`audit/check/backups.py`).

**Cost.** About 45 s more a run.
