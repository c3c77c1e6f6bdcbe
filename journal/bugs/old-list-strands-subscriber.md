# An old signed list left a subscriber with only the liar, which ended its query

- **Found by** an independent model tester of clients.
- **How it showed.** The operator removed the honest relay and added it back. The other relay showed the list from in between, and then refused with `history_gone`.
- **Cause.** Any list with a higher serial replaced the feed file's relays, and nothing proves that a list is the newest.
- **Fix.** The file's relays always stay as a last resort, as those of an undated file did. A query ends only after they have been asked. They need not answer, or one relay that had really gone would keep every query from ending.
- **Test.** `nor_does_a_list_that_is_newer_than_the_file_but_not_the_newest` in sim/tests/subscriber/refusals.rs. The unit test of `KnownRelays` expected a dated file's relays to be dropped, and now expects them to be unlisted.
- **Cost.** A removed relay sees a subscriber's queries when all listed relays fail, until its feed file is replaced. A relay that is in neither the file nor the list shown can still be hidden.
