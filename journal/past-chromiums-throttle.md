# Past Chromium's throttle

## The problem

Chromium delays a new WebSocket by 1 to 5 s once a page's failures outnumber its successes 16 to 1, over two to four minutes. A refusal then looks like silence, so the search slows down, and it may give up on the one relay that is up.

## The decision

After six WebSockets in a row have not opened, a page first sends each relay a `HEAD` request, which nothing delays. Any answer is worth a WebSocket. The subscriber's rules do not change.

A content security policy that follows the manual of 0.5.0 forbids that request. The browser says so by an event, and the page then dials as before. One WebSocket in 30 s is tried blindly in any case, for a front that drops plain requests.

| Seconds until fresh | Node | Three pages before | Three pages now |
|---|---|---|---|
| 58 of 60 relays are lost, and the last two in the list are up | 12.5 | 15.8, 18.0, 19.9 | 12.6, 12.6, 12.6 |
| One of eight returns after 25 s | 1.4 | Not measured | 1.5, 1.7, 1.7 |

Each is one run in real Chromium, on loopback, where a lost relay refuses connections.

## What was rejected

Keeping each connection for 5 s longer would find the relay. But the search could not tell a refusal from silence, and would keep the pace that it has for silent relays.
