# Members with a short retention let a relay delete what another member still lacks

**Found by** an independent model tester of the fix in stale-relay-fed-before-it-is-read.md. Two members kept 2 s of trades and one kept all. After a restore the two went on, and a stale relay deleted the only copy of 1,000 trades before the slow third had them.

**Cause.** Each member judges the files that it lacks by its own retention, and a majority is enough to go on.

**Still open** (`known-issues/short_members_outrun_restore.py`). It was found too late to try a fix, which would have members in doubt fetch by the longest retention among them. The manual says to give all the longest for a restore.
