# JavaScript resumed with a wrong `expired` after a bust

- **Found by** an independent model tester of the clients.
- **How it showed.** It was 1 where the live result had 2, so a window kept a trade that had left.
- **Cause.** The size before a pending result was worked out without its amendments.
- **Fix.** The verifier gives the place before the last result, and the client keeps the true size before each result with amendments. Arithmetic cannot do it, since `added` already nets the amendments of its own trades.
- **Test.** "a pending result that tells of amendments resumes from the size that its window had" in js/test/amendments.test.js.
- **Cost.** None.
