# A lying relay could tie a narrow `LIKE` to the cost of the whole board

- **Found by** the project's own list of known issues.
- **How it showed.** After a first window by the board, every later relay went on by the board.
- **Cause.** The cursor keeps the first relay's choice, and the subscriber never judged it.
- **Fix.** The table shows how many symbols lack the prefix, and the head how many there are. If the rest are too few for any honest relay to have chosen the board, the subscriber drops its window and asks for its lanes.
- **Test.** `a_narrow_prefix_is_cheap_again_after_a_relay_that_chose_the_board` in core/tests/proofs/prefixes.rs.
- **Cost.** One more first window, after such a relay only.

**What remains.** A liar can still choose lanes for a wide prefix. An honest relay's choice looks the same once symbols have been listed.

**The time that one false proof takes was not lowered.** A proof is false only at its root, so it costs as much as the largest true one that the verifier must accept.
Relays of 0.4.0 send true updates of 24 MiB and more, subscribers upgrade first, and a liar can pose as such a relay.
