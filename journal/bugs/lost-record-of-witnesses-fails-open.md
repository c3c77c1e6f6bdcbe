# Members that had lost their record of witnesses took a listed relay's word

**Found by** a model that read the code, and then reproduced. After every member had lost `established-witnesses.txt`, and with one witness down, a listed relay alone confirmed trades. Every restore loses that file.

**Cause.** Only the members kept the record, and its absence looked like a feed without witnesses.

**Fix.** The signed record that each relay keeps also names the established ones. Members that have all lost theirs start from cold, and so hear it before they sign.

**Not chosen.** Taking every own relay as established while the file is absent. An upgraded feed has no such file either, and its own relays may not follow the members.

**Test.** `doubts::custody::members_that_have_all_lost_their_record_learn_again_which_witnesses_are_established`, which failed before.

**Cost.** A longer signed record.
