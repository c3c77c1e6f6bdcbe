# A file that was lost again during its fetch was never fetched

- **Found by** the test `after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones`, which failed in CI.
- **How it showed.** A relay that had left a history which was given up went on lacking one page's trades, in 2 of 171 further runs. It served nothing false.
- **Cause.** The file was set aside after it had been stored, and the list of missing files was renewed before its fetch reported. That report then took it off the list. By reading, a false page that is refuted late takes the new trades with it.
- **A wrong guess.** The test's short retention was suspected first, but the case that failed keeps everything.
- **Fix.** If a file is missing when its fetch reports success, the list is made anew.
- **Test.** The same test then passed 420 of 420 runs, in which the new branch was taken 59 times. No test stages the race deterministically yet.
- **Cost.** One lookup for each fetched file.
