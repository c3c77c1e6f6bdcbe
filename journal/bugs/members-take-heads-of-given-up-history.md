# Members took trades files with the heads of a given-up history

**Found by** an independent model tester of lying relays. The pages had no trades in either history. A later bust searched by the false counts of trades, and aborted each leader.

**Cause.** A page's file proves only the bodies. The heads had only to be signed by some key of the feed.

**Fix.** The heads in a file must link to each other and to the next page's first head. Until that page's trades have come, the last head must sign the page's root of tables, which counts every trade. When they come, the link is checked, and a false file is set aside.

**Test.** The last two tests in the forest's `histories.rs`.

**Not chosen.** Fetching trades strictly newest first: subscribers and the archive need other orders. Comparing keys' serials with the timeline's branch: after a noted fork that branch is 0.

**Left.** Just before a gap in the trades, other signed heads over the same trades and tables are not found.
