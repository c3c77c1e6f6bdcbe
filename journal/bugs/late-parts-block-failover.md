# Late parts of a step kept a subscriber from the honest relay

- **Found by** an independent model tester of clients.
- **How it showed.** A relay proved a step of 10 s epoch by epoch, each 7 s late. Every result was 7 s old, and the subscriber stayed, with an honest relay 150 ms away.
- **Cause.** Each part moved the cursor from under the candidate's answer. Home's late updates are held back for that, but an update was judged as if it had completed a result. So a part that was less than a step late never was.
- **Fix.** An update that ends before the due result is judged by that result.
- **Test.** `a_late_home_is_left_although_it_sends_a_step_in_parts` in sim/tests/subscriber/progress.rs.
- **Cost.** None.
