# A zeroed block dropped rows and invented a trade

An independent model tester of publishing found it. 4 KiB of zeros dropped 89 rows, and joined one row's symbol to another's price, with exit 0.

**Cause.** An ignored field could hold any bytes.

**Fix.** A row or header with NULs is refused, unless they fill the end of a field of up to 64 bytes. NULs at a row's start, or at the end of a line that has no end, are refused too.

**Test.** `publish::misread::zeros_in_the_place_of_rows_are_refused_wherever_they_start`.

**Cost.** One more search of each row's bytes. A file that pads wider fields with NULs is refused.

**The message.** For such a file it blamed only a power cut. Wide padding and a hole are the same bytes, so the refusal stays, and it now says how to remove padding. The same test checks that.

**Second fix.** That refusal stopped exports that 0.4.0 read, as an independent model tester found: wide fields, an empty first field and a padded heading. I had been wrong that they are the same bytes as a hole, because a hole that swallows a line end makes its field longer than its column.
Padding now passes in a field that is as wide as in the first row, which is itself compared with the second. `nuls_that_fill_a_column_of_fixed_width_are_padding` fails without it.
A pipe whose first row has such padding waits for its second, a file of one such row is still refused, and a hole in the second row is reported at the first.

**Third fix.** Zeros that run to a file's end can have any length, so they can match the first row's width by chance. A lead from reading the code proved right: a last note `Busted now` that was zeroed after `Bu` was signed as a trade, and a whole zeroed row was dropped, both with exit 0.
Under `--finished`, a symbol `GOLD` became `GO`. Such zeros now pass only if an earlier row ended with NULs too. `zeros_at_a_file_s_end_are_padding_only_in_a_column_that_has_had_some` fails without it.
The cost is that a file with no last line end is refused if only its last row is padded.
An independent model tester of that fix found two more. Under `--finished`, zeros far wider than a padded column signed `GOOGL` as `GOOG`, and a file that was zeroed from its header's end published nothing with exit 0. Both are refused now, and the same test has them.
