# A second recovery uses a timeline's number again

- **Found by** the developers, who listed it as a known issue.
- **How it shows.** One backup is restored twice with the same old `operator.toml`, and no relay that saw the first recovery answers. Both recoveries make serial 1,024.
- **Still open.** Apart from the time, the second recovery has exactly the inputs of a first. So only a number that is taken from the time or from chance would differ.
  A timeline has 22 bits and must rise, which rules chance out, and at one number a minute they would run out in eight years. Released subscribers also take any skipped number for lost results, so every recovery would alarm them all.
  Stints still tell the two histories apart, as after a rollback.
- **Test.** `recoveries::known_issue_a_recovery_that_nothing_records_leaves_its_number_to_the_next` is expected to fail.
