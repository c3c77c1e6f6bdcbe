# A recovery dropped the log's open page at a gap

**Found by** an independent model tester of the operator's tools, twice. A backup that was made during a stall, and a member that had kept its disk, each had ten signed trades in an open page. The relays had deleted that page, and `recover` kept the trades nowhere.

**Cause.** Files hold only whole pages. Taking history back leapt over the open page, and only relays were asked for what lay in the gap.

**Fix.** A member keeps the epochs of each open page that it leaves, and `recover` writes them to `salvage`. No query can prove them, since the rest of their page is gone.

**Test.** `doubts::salvage::so_is_the_open_page_of_a_member_that_has_kept_its_disk`.

**Cost.** One new order, so a recovery across a gap needs members as new as the command. Each member holds such a page in memory until it restarts.

**Still open.** Those trades are outside the members' history, and `known_issue_that_page_stays_in_the_members_history` is expected to fail. `backup` now copies `salvage`, so they no longer depend on one folder.
Where the page's summaries are gone too, no hash leads to them. Where only its later trades are gone, a file for part of a page could keep them provable. That would be a new format at every node, and it was not built.
Padding the page does not avoid that: every release reads a `trades` file as exactly 32 signed epochs, and checks each against the page's digests.
