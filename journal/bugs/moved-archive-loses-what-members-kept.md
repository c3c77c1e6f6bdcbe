# Moving the archive deleted what it lacked

- **Found by** an independent model tester of recovery.
- **How it showed.** The members had a retention, and kept the files that the stopped archive lacked. `archive set` with a new address made them delete all of those before the archive could start there.
- **Cause.** Members keep nothing for an address that is removed, and learnt of the new one only from its first call.
- **Fix.** `archive set` has each running member keep all its files for the new address, before it removes the former one and again afterwards. A member that is down takes the others' word when it returns.
- **Test.** The command's `archive::members_keep_what_the_archive_lacks_while_it_moves` failed without the fix. The tester's script passes.
- **Cost.** One new order. Members delete nothing from `archive set` until that archive has called.
- **Its test was wrong on a busy machine.** It expected the archive to lack nothing, but a page could expire before there was any archive. It now always lets some expire first, and requires that the move adds none.
