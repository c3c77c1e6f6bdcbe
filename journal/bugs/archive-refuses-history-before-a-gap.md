# A gap made the archive refuse earlier history

**Found by** an independent model tester of backups. After the archive had been down for longer than the members kept summaries, it refused 29 of 34 earlier epochs.

**Cause.** Spans that merged within the gap have their children only in the gap's files, so no path leads down to earlier pages.

**Fix.** Members now [keep what the archive lacks](../keeping-for-the-archive.md), so being down makes no gap.

**Test.** `archive::members_keep_what_the_archive_lacks_until_it_has_that` in the feed's suite. The command's `a_gap_in_the_archive_does_not_hide_the_history_before_it` now declines the archive to make its gap.

**Still open** where a gap exists all the same. A path from the present head needs the digests of spans within the gap, which are hashes of trades that no node has. The only other anchor is a head from before the gap, and a subscriber must refuse that, since a history that was given up has such heads too. `the_pages_before_a_gap_can_be_proven` in the forest's `histories.rs` is expected to fail.

Having the present key vouch for a head from before the gap would not end it either. Members that have deleted those epochs have only the archive's word for that head, and a history that was given up, or that a stolen key has signed, looks the same to them.
Members that keep all history could vouch. That needs a new kind of proof in every client, and an archive that serves from two heads, and it was not built.

**A later attempt** asked whether relays could keep enough to prevent it. The spans that a proof needs are those that contain the backup's last page, which a relay does not know, so it would have to keep nearly every page.
`recover` and `status` now say that a gap in the summaries may cost queries of earlier times. The script that first showed [the archive's lack of those files](new-archive-lacks-history-before-a-gap.md) still fails at its query, although the archive now lacks only the gap's own files.

**Why no fix fits the formats.** A subscriber accepts an old page only by a path of hashes from a present head. Each step of that path needs the digest of the sibling span, and one sibling lies in the gap.
The backup's checkpoint has the spans that were open at its end, and the relay's has those that were open at its own. A span that began and merged in between is in neither, and its digest is a hash of trades that no node has. So only another anchor helps, and that is a new proof.
`recover` now copies the trades [between the backup and the gap](restart-empties-salvage.md) to `salvage`. Earlier ones can be the whole history, and printing them from a backup would take a new command, which was not built.
