# `--resume` refuses a new file whose refs recur each day

- **Found by** an independent model tester of honest files.
- **How it showed.** With a time of day as the ref in a still market, 6 of 8 new days were refused as earlier ones. With one of 40 brokers as the ref, 27 of 60 ten-minute files of gold trades were. 0.2.0 publishes all.
- **Cause.** A file's samples are single trades with their refs once it has enough different refs. Those of brokers and times of day then turn up in other days' files.
- **Open.** Undoing that rule doubles a sorted or corrected file whose ref is a dated time in seconds, which is worse: a refusal loses nothing, and prints the way on. Taking ignored columns into the samples would double a file whose
  row numbers or dates a spreadsheet has rewritten. Trusting only refs that stand together would double a file that was first published in order of price. None was built.
- **Test.** `known_issue_two_days_of_a_still_market_are_not_alike_although_their_refs_recur` is expected to fail.
