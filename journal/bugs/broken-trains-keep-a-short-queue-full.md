# Broken trains kept a short shared queue full

- **Found by** the crowd tests, as a regression. The first guess was the fix for a [policer](policer-hides-its-losses.md) or a [deep queue](searches-keep-a-shared-link-full.md), and was wrong.
- **How it showed.** A tenth of a crowd behind a queue of 25 ms took 20 s to recover from a cut, where 774d0a4 took 8.
- **Cause.** Each relay that a stale subscriber asked sent a train longer than the queue, so none arrived whole. Thirty subscribers drew 2 MB/s over a link of 1.2. The Bye that was owed to each such relay had halved the search's pace by accident, until [that was fixed](relays-answer-then-withhold.md).
- **Fix.** While the trains of three different relays are unfinished, steps are 1.25 s apart, so that the holes can be filled.
- **Test.** `a_tenth_are_cut_off_or_behind_a_narrow_link_and_the_others_do_not_notice`, whose two known misses are gone. With a queue of 18 ms, on seeds 200 to 214, the cut takes 2.7 s on average and 4.2 at worst. Without the fix it takes 4.1 and 12.6, and with the Bye 3.5 and 6.3.
- **Tried.** Slowing home's repairs too gained nothing. Two relays gained a little more on seed 0, but two may be lossy by themselves.
- **Cost.** Three relays that send part of a train on purpose slow a search to 0.8 steps a second, until they are forgotten 5 s after they were asked.
