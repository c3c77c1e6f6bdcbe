# A refused query starts over before it ends

**The rule.** A running query ends only if a new subscription could not get the same next result.

A cursor ties a relay to choices that were made earlier: the whole board for a prefix, a running start one step early, the spans that a first window left to be cut, or the gap since the last result.
Each of these could fail while the result itself was easy to prove. So when relays refuse an aggregate for its history or for a limit, the subscriber drops its window and asks for the due result from nothing.
It ends only if that is refused too, and the reason that it gives is then the one that a new subscription gets.

**Why at the subscriber.** A relay could have sent a renewed window in each case, but each needs a new form of update, and 0.4.0 subscribers would reject those as lies.
Dropping a window needs no new message, works against 0.4.0 relays, and is already in recordings as `ANEW`. A 0.4.0 subscriber still ends, as it did.

**When.** Dropping a window can do harm. A query that is far behind needs only the epochs from its cursor on, whereas a new window reaches further back.

| Refusals | The query starts over if |
|---|---|
| One relay of several | Never, so a liar cannot cost it a window |
| Two relays, or the only one | A new window needs no older history, or the query is on a running start or on the whole board |
| Every relay, and the archive where that counts | Always, since it would otherwise end |

The middle row keeps one dead relay in the list from holding the query up for ever.
A query starts over at most once for each result, so refusals cannot make it loop without results. But a relay can prove each empty bar before a deleted page, and refuse each time to go on: one query of 40,300 bars was refused 127 times in 0.2 s.
So while the archive can help, the middle row holds only once a second. `SELECT *` never does, since its cursor ties a relay to nothing.

**Cost.** The application sees the refusals, and the result comes later by their round trips and one first window.
