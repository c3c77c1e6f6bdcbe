# A restart during a recovery let a dead relay cut the others off

- **Found by** writing the model of taking history back, and separately by an independent model tester of the operator's tools.
- **How it showed.** A relay handed over its newest page and died. The members restarted, and `recover --without` ended with a gap. What another running relay held went only to `salvage`. The same happened with no restart if that other relay failed for a few seconds to hand over its own newest page.
- **Cause.** [The step back](dying-relay-cuts-off-archive.md) needed the memory of who had shown the head. And only the leader knew of the step, so the members' checks could pass before it.
- **Fix.** The step is due if nothing has been signed since the take-back, some relay is given up, and no other shows as much. The check of heads fails for as long as it is due.
- **Test.** `doubts::histories::nor_does_it_if_the_members_restart_first` and `nor_if_the_other_relay_fails_for_a_while_to_hand_over_its_own` failed without the fix. The model `taking_back` rejects both earlier rules.
- **Cost.** If the relay that showed the head returns erased, the members restart, and the operator gives another relay up, the members step back too. We first thought that this dropped only that relay's last page, [which was wrong](step-back-drops-fetched-trades.md).
