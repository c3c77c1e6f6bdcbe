# On a slow link, a first window beside a live query is fetched many times

- **Found by** an independent model tester of the fixes of relays.
- **How it showed.** One `watch` had a first window of about 3 MB and a live `count`, with four honest relays behind one link of 150 kB/s. The window took 69 to 90 s and 10 to 13 MB in six runs. Release 0.4.0 took 36 to 56 s and 5 to 8 MB in five. Without the `count` it took 18 s.
- **Cause.** It is not isolated. By reading, a large piece makes the `count` late, a candidate serves that and becomes home, and the piece under way is thrown away. The slowdown follows the subscriber's version, so one of [the fixes of the search](../queries-aside.md) probably made it worse.
- **Left.** It is open, and has no test yet.
