# A second recovery uses a timeline's number again

- **Found by** the developers, who listed it as a known issue.
- **How it shows.** One backup is restored twice with the same old `operator.toml`, and no relay that saw the first recovery answers. Both recoveries make serial 1,024.
- **Still open.** Apart from the time, the second recovery has exactly the inputs of a first. So only a number that is taken from the time or from chance would differ.
  A timeline has 22 bits and must rise, which rules chance out, and at one number a minute they would run out in eight years. Released subscribers also take any skipped number for lost results, so every recovery would alarm them all.
  Stints still tell the two histories apart, as after a rollback.
- **A running subscriber was not told.** A model that attacked that last claim on real processes found that the subscriber rejected every honest relay for good. It said that it had key 1,024, so no relay sent the second one.
  After a bad signature, a subscriber that has seen a recovery now asks for the key again. The scene `timeline_number_is_used_again` failed without that. Over a stream the relay is first reported as `rejected`, and shunned for 30 s.
- **Test.** `recoveries::known_issue_a_recovery_that_nothing_records_leaves_its_number_to_the_next` is expected to fail.
