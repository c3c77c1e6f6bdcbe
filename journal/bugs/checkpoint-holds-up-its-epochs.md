# A relay without credentials took checkpoints for ever

- **Found by** an independent model tester of the operator's tools, with 600,000 symbols, epochs of 10 ms and a member on one core at another address.
- **Cause.** Checkpoints and epochs shared a queue, which rests after each reply so as to take 4% of the cores. After a large checkpoint it refused epochs for longer than 640 of them, so the relay took another.
- **Fix.** Checkpoints have their own queue. The tester's relay is ready in 6 s.
- **Test.** `rivals::checkpoints_and_epochs_do_not_wait_in_one_queue` in the feed's suite.
- **Cost.** Packing history can take 12% of the cores, and not 8%.
