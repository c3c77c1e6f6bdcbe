# A restore waited for an own relay that had never run

- **Found by** an independent model tester of the operator's tools, who issued credentials for a spare and then took a backup.
- **Cause.** `relays issue --own` shows the new credentials to the members, which cannot tell that from a call of the relay itself.
- **Still open** (`doubts::a_backup_names_no_own_relay_that_has_never_run`, expected to fail). Nothing is lost, `restore` prints the address, and the nodes say how to give it up.
- **Not chosen.** Counting only relays that follow a member. A relay's call on a restored member that does not feed it yet is how a later own relay is found, and missing one signs its epochs again.
