# Proving the past before a gap

## The problem

A span's children are stored in the file of the span's last page. So the way from a present head down to an old trade leads through later files, and a gap in those blocks it.
The archive refused such a query as `history_gone`, although it held every trade. The epochs of an unfinished page before the gap were in no file at all, only in `salvage`.
Both had tests that were expected to fail.

## Options

| Option | Verdict |
|---|---|
| Rebuild the lost spans | Impossible. A span that straddles the gap's start hashes a child that lay wholly in the gap, and that digest was only in the lost files |
| Store those digests elsewhere in advance | A gap can start anywhere, so that is every inner node, which is the page files again |
| Have a recovery branch at the gap's start, and sign the later trades again | Not built. It needs no new proof, but it replays up to 75 minutes of the feed during the outage, renumbers trades, tells every subscriber `rewritten`, and helps with no existing gap and no damage |
| Serve the old head with its old signature | Unsound. The recovery has retired that key because the lost disks may be in other hands, and an old signature does not show that its history still holds |
| Sign the old root as a node of the present epoch | It needs no change to the verifier, and that is what is wrong with it: a liar could show the old leaves as the present ones, and so prove that nothing has traded since |
| Have the root key sign the old head once | Not built. The verifier would need a second way to learn that a history holds, by the chain of stamps, and existing gaps would need a new command |
| **The present key vouches for the old head, now and in the present stint** | Chosen |

The verifier takes a *vouch* for a signature of the present key, stint and epoch, and takes the old head for the root and the limit of what is proven. So keys, timelines, stints, new queries and receipts needed no new rule.
The price is a signature by each member five times a second, only while the archive has such queries.

## Where the old state comes from

A proof needs the whole state at the old head. A member stores it as a *brink* when it leaps to history that is taken back, with the unfinished page. It cannot know yet whether a gap follows, so every recovery leaves one file of about a checkpoint's size.
For a gap from damage or from an earlier release there is no brink. A member then vouches for the last head in its own files, and the archive replays to there from a milestone.

A member vouches for what it holds, so brinks reach new members and backups only over the members' own TLS. A first draft copied them over the feed under a vouch, by which a thief of the present key could have planted one that outlasted the rotation.

## A gap that only the archive has

A member that has a `retention_s` deletes old heads. If a gap then opened in the archive, by damage or by `archive release`, nobody trusted knew the head before it.

| Option | Verdict |
|---|---|
| The archive brings the head with its old signature | Unsound. The archive's word and a retired key together would make a result |
| An operator's command brings it | The operator has only the archive to take it from, so this is the same trust, given once. It also leaves the trades unprovable until somebody notices |
| The same, only while that key is the present one | Sound, but it ends at the next rotation |
| Members give the archive a MAC of each head in advance | Whoever has a lost member's disk has that key too, and no recovery retires it |
| `archive release` notes the archive's last head | It does nothing for damage |
| **Members keep a fingerprint of each deleted page's last head** | Chosen. It needs no new trust and no command, and takes 32 bytes a page |

The fingerprint covers the head's stint, and a member computes it anew from its present stints. So one from a history that was given up matches nothing, files merge as plain sets, and nothing is ever taken out of them.
They are stored before the deletion, for all held pages of that pack at once, so a member with an hour's retention syncs one more file an hour. A long backlog is read two packs at a time, and its deletion waits unless the disk is short of room.
If the write fails, deletion goes on, and the member gets them from the others. They reach new members and backups as brinks do. Witnesses store them too, to no purpose, because a folder does not say which of the two it belongs to.

A first draft refused a query as `history_gone` just after the archive's start, since the members' last answers were from before it knew of its gap. An answer now counts against a head only if that head was brought.

The replay to that head needs a milestone after the gap before it, and there was one for each pack of 1,024 pages. So an archive that was down twice within an hour refused the time between. It now stores another after each gap.

## Heads that 0.5.0 has deleted

They have no fingerprint. But while the archive is whole, each head names the one before, up to one that the member holds. So at its start a member asks the archive for the heads and details of those pages, and keeps the fingerprint of each that hashes link to its own.
That takes about 7 kB a page, once, where the `trades` files would take the whole feed. It needs no trust in the archive.

No hash crosses a gap that was there already. Take two runs, in both of which the members have deleted pages 0 to 9, the archive lacks page 5, and key 1 has been retired. In the first the archive holds the true pages 0 to 4. In the second a thief of key 1 has given it others, with the same stints.
The only hash that differs and that the exchange has ever made of them was in page 5. So a member sees a well-signed head in both, and must vouch for it in the first and must not in the second. Vouching until key 1 is retired would be sound, but the upgrade itself retires that key.

## Two places of damage in one pack

A replay from the pack's milestone stops at a lost `trades` file. Its test showed more than was listed: the archive offered only the head before the lost `page` file, so the time before the first place was refused too. It now also offers the head before that place.

The time between the two places stays unprovable. Every proof passes through the directory, which needs the state of all lanes at one head in between. None of these was built.

| Option | Verdict |
|---|---|
| A milestone for every page | It ends the bug. But a checkpoint has about 200 bytes for every listed symbol, so by arithmetic 57,000 symbols would add 300 GB a day however little they trade |
| Milestones more often, each page's change to the state, or parity over a pack | Each only needs closer damage, or a third place |
| Make the state from `page` files | It is a second builder of the forest, and fails if the first place has lost both files |
| A member rebuilds the trades in between from an empty state, and vouches for that | Last prices and windows that reach back would be wrong, so the verifier would need a new kind of anchor |

## A job that lay in the gap

Its rows stay in the signed totals, so a window across the gap counts them twice if the job runs again. That is a wrong answer, although the operator has given the rows up. The job's name was only in the lost epochs.

| Option | Verdict |
|---|---|
| Call it a case that no program can tell | Only true of the protocol as it was |
| Witnesses store the names apart from the history | Not built, [as before](streams-outlive-the-members.md): it is a second log at each witness |
| Repeat whole records in later epochs | A record can be out of date by the time that it is logged, and a resume from it would sign rows twice |
| **Repeat only how each stream began, a few in each page** | Chosen. A beginning never becomes false |

A page takes 8 present and 8 earlier streams, or a 256th of each list, at about 25 bytes and the publisher's name each. So every name is in any 256 pages, which is 14 minutes, and witnesses keep 75 by default.
If less than a round survives the gap, a name can still be in no surviving byte, and then the job and a new one do look alike.
