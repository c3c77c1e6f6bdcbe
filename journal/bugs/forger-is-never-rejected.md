# A relay that first showed a made-up stamp was never `rejected`

- **Found by** an independent model tester of lying relays.
- **How it showed.** After one junk update with a later stamp, a proof with a changed byte gave only `switched`. `probe` counted no rejection.
- **Cause.** Any request for an update in full excused everything that the relay sent afterwards, for as long as it stayed home.
- **Fix.** The excuse now belongs to one query. At home it covers only an update that builds on what the subscriber has said it no longer holds, or a first window that has begun anew.
- **Test.** `a_forgery_is_rejected_although_a_stamp_came_before_it` in sim/tests/subscriber/forgers.rs.
- **Cost.** None.
