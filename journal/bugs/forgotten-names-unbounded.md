# A publisher's stream names were kept without bound

A model that read the code found it. Each name took a few bytes of every snapshot for ever.

**Cause.** The set had no limit.

**Fix.** Beyond 1,048,576 it is dropped, and a name that is not among the last 1,024 cannot be resumed. Dropping only the oldest would let those be published twice.

**Test.** `forgotten_names_are_bounded_and_none_is_then_taken_for_new`.

**Cost.** After that many streams, new ones start only without `--resume`, or as another publisher.
