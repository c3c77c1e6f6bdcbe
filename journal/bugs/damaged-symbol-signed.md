# Damaged symbols were signed

An independent model tester of publishing found it. U+061C, U+3164 and undecodable bytes split an instrument in two.

**Cause.** The list of invisible characters was incomplete, and decoding replaced bad bytes.

**Fix.** All of Unicode's default-ignorable characters are refused, apart from the joiners. So is U+FFFD, in a file's ref too. Leading NULs stay refused: they mark damage, where trailing ones are padding.

**Test.** `trade_file::tests::damaged_text_never_becomes_a_symbol_or_a_ref`.

**Cost.** Such symbols and refs must be mended.
