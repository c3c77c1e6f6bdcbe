# An undated feed file kept a removed relay in use

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** A subscriber with a file from 0.1.0 stayed at a relay that the signed list lacked.
- **Cause.** Such a file's relays are kept whatever is signed, since a relay could show an older list. They were also used like listed ones.
- **Fix.** They are now a last resort: asked only once as many steps have failed as there are listed relays, never raced, and left when another answers.
- **Test.** `a_relay_of_an_undated_file_is_left_once_it_is_off_the_list_and_stays_a_last_resort` in sim/tests/subscriber/exits.rs.
- **Cost.** None.
