# One flipped bit hid much of the archive's history

**Found by** an independent model tester of suspected faults. All 50 earlier pages that were asked for were refused, and `status` passed.

**Cause.** A span's children lie only in the file of its last page, and nothing rebuilt that file.

**Fix.** The archive keeps a checkpoint for each 1,024 pages, and rebuilds a page that no member has from the last one and its own trades. It warns of any file that it cannot read.

**Test.** `archive::it_rebuilds_a_damaged_page_that_the_members_no_longer_have` in the feed's suite.

**Not chosen.** Rebuilding only the span nodes from their neighbours: a span's ladders need the trades of 64 pages, and the tables need a base page. A second copy of every page file: it would nearly double a thin feed's disk.

**Cost.** One checkpoint an hour, at about 140 bytes a symbol.

**Left.** The rebuild fails if a trades file since the last such checkpoint is lost too.
