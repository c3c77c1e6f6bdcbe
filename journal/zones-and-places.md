# Zone rules come from one source, and a place is an instant

**The problem.** Three faults showed with real processes. The command read the machine's zone files while JavaScript read its bundle, so one query's daily bar ended at two times an hour apart. A place that was saved under old rules was rounded forward under new ones,
which skipped a day. And a daily bar at Cairo's midnight never came on the night that has none.

## One source

Removing the library's feature for system files was not enough, because Cargo joins the features of all crates in a build. The timetable names the bundled database itself. A test compares the bundle's version in the three lock files.
The cost is that new rules need a new release.

## A time that the clocks jump over

| Option | Verdict |
|---|---|
| No result (0.3.0) | Two daily bars are 47 hours apart |
| Move it on by the length of the jump, as calendars do | With short steps, several results land among later ones |
| A result at the jump whenever a time is jumped over | Built first, and wrong. Hourly bars at half past are an hour apart through the jump, and this added a bar that overlapped both neighbours. The brute-force test passed, since it encoded the same rule |
| **A result at the jump, only where two results would otherwise be over a step apart** | No trade falls between two windows of a step's length when clocks go forward, and regular timetables stay regular |

The test reads every bundled zone's clocks once a minute around each change from 1973 to 2039. That is 6,054 distinct changes, with seven timetables each, and 13,924 results at a jump. It takes about a second.

When clocks go back, two daily results are 25 hours apart and the windows keep their 24. That is unchanged.

## A saved place

Refusing a place that is off the timetable would stop a program at an upgrade, with no remedy in the libraries. So it is delivered at its instant, by `Start::Resume`, and the new rules apply from there on. That day can have two bars.
The place also stores its last epoch. Without that, the count of repeated trades came from the new timetable, and would have been wrong for the first two results.

## Recordings

Since [fewer-false-rewrites](fewer-false-rewrites.md), a result that strays fails by default.

| Option | Verdict |
|---|---|
| Store the zone's rules in the recording | Simple, but it does nothing for recordings that exist, and the rules would be only the recorder's word anyway |
| Keep every earlier bundle | 0.3.0 used whatever the machine had |
| Try each possible window on each update | The same bytes can be a valid piece of two windows |
| **Hold a query's updates until the next delivery names its epoch** | Exact, with no change of format |

A recorder can now present a true result for another instant than this release's rules give. A fixed offset allows no other instant, but a named zone allows any quarter hour. At first the command only warned about that,
and Python and JavaScript said nothing. So the 15:45 bar passed as the 16:00 close, hourly bars passed 105 minutes apart, and a bar at a jump could be cut out.

| Option | Verdict |
|---|---|
| Refuse, unless a flag is given | Honest recordings would stop verifying at an upgrade |
| A new field on each result | No existing program reads it |
| Allow only offsets that the zone has had | New York's close could still be an hour off |
| **Give a result that strays under the query without `ALIGNED TO`** | Each pair of query and result is then true, and programs already check the query |

A missing result is a gap unless a result beside it strays. Even then it is a gap if the two are further apart than any rules could put them.
