# Freshness describes what the user holds

## The problem

Three things left a user with an old result and no warning.

- An application that read more slowly than results came got no `stale` event, because a result in the queue counted as having come.
- JavaScript judged a result when its promise was resolved. A promise that lost a race and was kept said `fresh` seconds later.
- The demo's page sorted a large window in one call, under the label "Fresh".

## Choices

**A slow reader.** Sending `stale` before any result that is not fresh would call every replay late. So the event comes before a result that is a second older than the youngest taken.
That alone misses a reader that is late for its very first result, so a query whose first result arrived fresh, or that has had a fresh one, is told at once.
A first try applied that to any result that had arrived fresh, and told a replay that was gaining on the present at the 73rd of its 80 results.

**JavaScript.** A step's `value` is a getter that judges the result. Making `fresh` itself a getter was rejected: results that a program has collected would change under it, and all would turn false when the client closed.

**The page.** Withdrawing the label before long work needs a guess at what will be long, and still freezes the page. So filtering, sorting and charting are generators, run in slices of 20 ms.
The built-in sort cannot be interrupted, so it sorts runs of 4,096, which are then merged.

## A wrong guess

The page seemed to blame relays for its own delay because timers ran before sockets after a freeze. A pause of the timers was built, and then removed: after blocking the thread for 2.5 s, the released client
opened no new connection in three tries in Node and three in Chromium. The blame was only the wording of the page's log.

## Nonces are not renewed sooner

If all of a subscriber's clocks pause and its relay is as late, old results pass for fresh until the bound lapses, after four minutes. A nonce rides on every third renewal of a lease.
Sending one with each would allow about 80 s, and would triple the time proofs that relays send and subscribers check. That was not measured. It shortens the case without ending it, so it was left.
