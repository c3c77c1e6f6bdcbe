# A witness's jump stranded the trades that it had confirmed

**Found by** an independent model tester of the whole system. The witnesses were cut off for over 640 epochs, jumped to a checkpoint, and had not yet fetched the files in between when the members lost their disks.
The trades of their last open page were in no query and not in `salvage`, and the earlier ones reached no member.

**Cause.** Files hold only whole pages, and are proven backwards from a head. After the jump the witness showed only the head beyond the gap.

**Fix.** Before it jumps, an own relay fetches the rest of its open page, and stores the checkpoint that it leaves. A restore asks own relays for such checkpoints, and takes their files as it does a stale relay's.

**Not chosen.** Never jumping keeps a witness whole, but a day's outage would take over half an hour to replay at 400 requests a second, with no acknowledgement meanwhile.

**Test.** `doubts::custody::a_restore_gets_the_trades_that_a_witness_had_confirmed_before_it_jumped`, which fails if the restore does not ask. The tester's script passes.

**Cost.** One new call, one checkpoint on disk until the next jump, and up to 31 epochs more to fetch before a jump.

**What stays.** The fix is incomplete. A later independent model tester showed, in 6 of 6 runs, that no relay can prove those trades if the market traded during the gap. The members and the archive hold their files, but the proofs need summaries from within the gap.
`salvage` lacked them too, since it copied only what the members lack. It now also copies what they take from within a gap, which the test checks.
The refusal stays, since every copy of those summaries is gone. The forest's expected failure "a lost page hides earlier ones" shows it for one lost page.

The open page is not finished if no upstream has its rest any more. Listed relays jump as before.

**After a rotation.** Another independent model tester started the witness with the new `feed.toml`. It then refused the rest of its open page, whose key was retired, and jumped all the same.
It now takes those epochs under the key of its own newest epoch. It shows them to nobody. A thief of that key who could also pose as its upstream could spoil that one page, which the gap's files then refute, and which no proof from a present head could use.
The test is the feed's `history::a_witness_finishes_its_open_page_before_it_jumps_although_that_key_is_retired`, which failed without the fix.
