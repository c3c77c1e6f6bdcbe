# A backup failed with its leader, or hung for ten minutes

- **Found by** an independent model tester of the whole system under load.
- **How it showed.** Of 56 backups that failed under faults, 37 had lost their leader, and 16 had met a cold start.
- **Cause.** It asked one node once, and waited 600 s for the answer.
- **Fix.** All orders go through one loop, which asks again after a broken connection and as soon as another node leads. Any call ends once its node has not answered a status request for 10 s.
- **Test.** `a_backup_outlasts_its_leader` in cli/tests/commands/whole_backups.rs.
- **Cost.** A command gives up on a missing leader after 15 s, not 10. A revocation that took effect just before its leader died is reported as "no such publisher".
