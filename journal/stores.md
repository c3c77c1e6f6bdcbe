# Handlers, stores and wrapped objects

**The problem.** Each screen routed a client's one stream of events to its components by hand, and a `Client` inside Vue's `ref()` threw.

## Who sets the pace

A client hands over one event at a time, and its cursor is the place after the last. A handler has no `next()` to ask with.

| Option | Why not, or why |
|---|---|
| Always take events, and queue those for the loop | The queue has no bound, and the cursor would pass events that nobody has seen |
| A queue for each query in the verifier | A recording and a cursor rest on the one order |
| **Take events while the loop waits, or while every query has a handler** | One rule and no queue of results. A mixed client's handlers wait for its loop |

Events about no query wait for a loop that may never come, so only the last 100 are kept.

## A store

`Stores` owns its client, so no application's loop can hold up a `stale` event. It is made without waiting and opens nothing until a store has kept a listener past a microtask.
That one delay covers Svelte's rendering on a server, which listens for a moment, and React's strict mode, which leaves and comes back.
One pair of functions is both React's external store and Svelte's store, so the package has no file for any framework.

A result's own `fresh` was the wrong status: a query with a step of ten minutes would be stale nearly always. The demo's page had that very bug. `isCurrent` applies the rule of the `stale` event to a result, and both use it.

## Wrapping

| Option | Why not, or why |
|---|---|
| Ordinary fields in place of private ones | Vue would watch the verifier's buffers and promises, and a deep freeze would stop the client |
| Vue's mark that says not to wrap | It mends one framework |
| **Each method first finds its own object, through a function under a symbol** | Proxies pass functions on as they are, and new methods are covered without a thought |

A `TradeWindow` is the exception. It is plain data, because a template should follow it and a copy should be independent.

## Bars after a bust

A store subscribes again when a result tells of an amendment in a finished bar. My first version did so for every such result, and the page's test passed. A test that counted subscriptions found ten where one was due:
the bar in whose time the bust took effect tells of it at every replay. The second version asked once, from the newest result, and kept the busted price, since finished bars have only the amendments from before the first result's step.
It now waits for the next result, and asks then.

That version still asked without end while a recent bar told of a bust at every replay: 2,105 subscriptions in 80 s under steady busts, against 77 once it ignores results from before its last request.
It also kept a busted bar if the result that told of it came late, or if `ON CHANGE` gave no next result.
