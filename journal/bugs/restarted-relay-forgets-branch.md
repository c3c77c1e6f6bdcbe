# A restarted relay caused a false `rewritten`

- **Found by** the developers, who listed it as a known issue of release 0.4.0.
- **How it showed.** A cursor rested through a recovery that lost nothing, a change of key and its relay's restart. It got `rewritten` with no epoch.
- **Cause.** Only the recovery's own key names the branch, and a relay remembered that key only if it had seen it in use.
- **Fix.** At its start and at each new key, a relay also reads the keys of the first epochs of its last 16 stints.
- **Test.** The scene `restarted_relay_shows_the_branch` failed without the fix.
- **Cost.** Up to 16 reads of one epoch for each serving thread at those moments, once a feed has had a recovery.
- **A relay with a new folder** looked once, before it had fetched that epoch's file. It now looks again at each epoch until the file has come or has expired. The second part of that scene failed without this.
- **Elections then began stints too,** so 16 no longer reached far. After two recoveries, 20 elections and a relay's restart, an older cursor got the alarm again on real processes, and with 2 elections it did not. A relay now bisects all stints for those at which the timeline changes, which takes about log₂ of their number in reads for each recovery.
- **Left.** A relay at which that epoch's trades had expired when it started, or that withholds the key, still causes the alarm.
