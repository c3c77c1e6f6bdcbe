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

## What stays

A member that has a `retention_s` forgets old heads. If a gap then opens in the archive, nobody trusted knows the head before it. The archive could show that head with its old signature, but its word and a retired key together must not make a result.
Members could keep the digest of each expired page's last head, at under a megabyte a day, and copy those as they do brinks. That is not built.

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
