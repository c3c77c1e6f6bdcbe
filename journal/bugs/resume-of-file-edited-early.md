# `--resume` repeated a file that was edited in its first rows

An independent model tester of the publishing fixes found it. A finished or moved file with a change in its first eight rows passed for a new one.

**Cause.** The exchange's record of a stream is chained from row 1, so nothing after the first difference can be compared.

**Fix.** A file's stream carries eight samples in its name: the lowest checksums of its trades if they have refs, and otherwise of its runs of 16 rows, or of its single rows if it has fewer than 64. A file with no stream of its own is refused, with both ways on, if it has half of another's samples with refs, or two thirds of the others. The exchange lists names already, so nothing changes there.

**Test.** `publish::resuming::a_file_that_was_moved_and_edited_in_its_first_rows_is_not_repeated`, which was an expected failure, `a_file_with_refs_is_not_repeated_however_it_is_corrected_sorted_or_extended`, and `samples::tests`. The second comes from a tester of the first fix, which sampled only runs, and so missed a file with 2% of its rows corrected.

**Rejected.** Keeping the local note after a run has finished would refuse every job that exports to one path each day. Runs of eight rows, with half of them shared, would take two days of a market with few different trades for one. So a file that often repeats itself has no samples.

**Left.** That still holds for files without refs, whose single trades recur from day to day. A stream of 0.2.0 has only a length and a CRC-32 of all its rows, and any edit of four bytes can give any CRC, so nothing ties an edited file to it. An equal count of rows is no evidence, since exports are often cut into equal parts. `survey::tests::an_edited_source_is_recognised_by_a_stream_that_is_older_than_trails` is expected to fail.

**Cost.** Two checksums a row, and names of up to 128 characters. A new file that overlaps an earlier one that much needs a run without `--resume`.

**Grown files and shared refs.** An independent model tester of publishing doubled two more kinds of file. A short export that lists its newest trade first was not known once it had more than doubled. The new file is now read once more, and every row is looked up among the samples. Without refs they must lie in one stretch of twice the old length and nowhere else, which chance does not do. And refs in whole seconds were ignored, since real trades repeat within a second. They now count if there are as many different ones as the square root of the rows, which times have and a desk's name has not. The tests are `a_short_export_with_its_newest_trade_first…` and `a_ref_that_many_trades_share…` in the same file. It costs `--resume` a pass over each new file.

A short file with no refs is still repeated if an early row and an ignored column have both changed. Sampling its trades without that column would refuse honest days of a thin market, which only their times tell apart, so it was not built. `known_issue_a_short_file_is_repeated…` is expected to fail.

Counting shared refs has a cost, which an independent model tester of honest files measured. With a broker as the ref, 27 of 60 new files of real trades were refused, against 7 before, and times of day do the same in a still market. Sampling such rows with their ignored columns would let a date tell them apart. It was not built, since a file whose ignored column was rewritten would then be repeated, where a refusal loses nothing. `samples::tests::known_issue_two_days…` is expected to fail.
