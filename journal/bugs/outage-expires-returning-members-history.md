# A returning member counted an outage towards its retention

**Found by** an independent model tester of disks. It deleted trades that the other members kept.

**Cause.** A start from the leader's snapshot expired files at once, and noted no outage.

**Fix.** Such a start opens the folder where its files end, and jumps from there. The member also learns the others' outages, and fetches what it lacks.

**Test.** `gaps::a_member_that_has_missed_an_outage_gets_the_trades_before_it_with_or_without_its_files` in the exchange's suite.
