# A restore never got the open page from a small relay of a large market

- **Found by** an independent model tester of the operator's tools, with 600,000 symbols and a relay on one core. Earlier rigs had every node at one IP address, which skips a relay's queue for reading.
- **How it showed.** The members said "it has nothing new" for ever, and the advice to give that history up lost 100 acknowledged trades.
- **Cause.** A relay rests after packing a checkpoint, and says `Busy` to the call for epochs that follows. The member took that for having none, and began again with the checkpoint.
  The same mistake skipped the check that the relay's history leads on from the log, and let a busy relay within a gap pass for one with no checkpoint.
- **Fix.** `Visit` asks again for epochs while a relay is busy, and a busy relay's checkpoint is an error, as its files were. The time allowed for the epochs grows with the symbols, as that rest does.
- **A first fix was not enough.** It left 30 s for the whole page, and the same tester's 8 million trades in 50 symbols took longer at every try. Each epoch now has that time.
- **That let a relay hold up `keys rotate --give-up-other-history`** for 16 minutes, by giving an epoch every 25 s, as another tester showed. This is open, and `doubts::one_that_is_taken_off_the_list_meanwhile_is_not_waited_for` is its expected failure.
  Ending the fetch at `relays remove`, and giving a removed relay 30 s in all, was built and undone. A third tester showed that it cut off an honest relay whose page took 45 s, at every try, and `status` then advised giving up its trades. A delay is the lesser harm.
  Allowing that command after 30 s of any fetch was not chosen: it would give up the trades of an honest relay that is only slow.
- **Test.** `doubts::a_relay_that_is_busy_after_its_checkpoint_is_asked_again_for_the_open_page` failed without the fix. The tester's restore now ends in 38 s with every trade.
- **Cost.** A relay that says `Busy` for ever holds a restore up for as long as a silent one. Each epoch of the open page takes a round trip.
