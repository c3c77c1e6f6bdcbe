# An interrupted `recover` gave every subscriber `rewritten`

- **Found by** the developers, who listed it as a known issue of release 0.4.0.
- **How it showed.** `recover` was stopped once it had made its key, and the members restarted. The next run left a timeline out, which tells every subscriber that its results may be lost.
- **Cause.** The stored key was tied to the leader's process, since nothing else told this recovery from a later one.
- **Fix.** The leader commits a random number to the halted log, and the key is tied to that. The number outlasts restarts and elections, and a second restore does not have it. `recover` drops the stored key when it ends.
- **Test.** `recoveries::not_even_if_the_members_restart_before_the_next_run` failed without the fix. `but_its_key_does_not_serve_a_second_restore` checks the other side.
- **Not chosen.** The log's generation, or the term of its `Halt`. Two rollbacks to the same images repeat both.
- **Cost.** One more log entry of an existing kind. If images are taken between two runs, and the second run is killed just as the key starts to sign, then a rollback to those images uses the key again. Stints then tell subscribers, as after any rollback.
