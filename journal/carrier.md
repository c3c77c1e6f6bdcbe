# A first window stays with the relay that is sending it

**Problem.** Home had all of a subscriber's queries, so a move for one threw away what was under way for the others. On a slow link a first window's own pieces cause such moves, [again and again](bugs/slow-link-repeats-first-window.md).

**Decision.** A home that is replaced in the middle of a piece keeps its stream, for the first windows alone. There is one such carrier at most. Its queries go to home as soon as one of them is complete, refused or withdrawn, or the stream fails.
The search for a late window goes on meanwhile, and includes the new home. So a lying carrier gains no more than it did as a joiner's home.

These were considered, and not built.

| Idea | Why not |
|---|---|
| Hold the search while home is in the middle of a frame | Bytes that nobody has verified would delay the live query's failover |
| Have relays send smaller pieces | Each piece has a cost of its own on fast links too, and the subscriber would go on moving |
