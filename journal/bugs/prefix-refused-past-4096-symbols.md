# A `LIKE` was refused once 4,096 symbols had ever had its prefix

- **Found by** a reading of the manual's limits against the promises.
- **How it showed.** A running count ended with `over_limit`, and an interval from before the listings was refused too.
- **Cause.** The verifier bounded a prefix's lanes by what a query may name. A proof opens every lane that the newest head has under the prefix.
- **Fix.** Under a head the bound is that head's count of lanes, as for a filtered board. A relay finds a wide prefix's lanes anew for each proof, so its memory for a query does not grow. It still refuses a subscriber of 0.4.0, which would reject the proof.
- **Test.** `an_earlier_result_of_a_prefix_is_served_however_many_symbols_gain_it_later` in core/tests/proofs/starting_over.rs, and `a_prefix_is_served_live_and_for_the_past_however_many_symbols_have_had_it` in prefixes.rs.
- **Cost.** Idle symbols still take bytes in a first window, so a frame and the byte budget still bound a prefix.
