# Backups failed in the middle of the upgrade from 0.3.0

**Found by** an independent model tester of the operator's tools.

**Cause.** The steps upgraded the operator's command after the members. The command of 0.3.0 cannot read a stint, which upgraded members begin when they start together.

**Fix.** The steps now upgrade that command before the members. A released program cannot be changed, and the members need their stints.

**Test.** The tester's upgrade was repeated in the new order, from 0.3.0 and from 0.4.0, with a backup before each node's turn and after a restart of all members. Every backup succeeded. The suites have no test of this, since they hold no earlier release.
