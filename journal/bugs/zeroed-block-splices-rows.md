# A zeroed block dropped rows and invented a trade

An independent model tester of publishing found it. 4 KiB of zeros dropped 89 rows, and joined one row's symbol to another's price, with exit 0.

**Cause.** An ignored field could hold any bytes.

**Fix.** A row or header with NULs is refused, unless they fill the end of a field of up to 64 bytes. NULs at a row's start, or at the end of a line that has no end, are refused too.

**Test.** `publish::misread::zeros_in_the_place_of_rows_are_refused_wherever_they_start`.

**Cost.** One more search of each row's bytes. A file that pads wider fields with NULs is refused.

**The message.** For such a file it blamed only a power cut. Wide padding and a hole are the same bytes, so the refusal stays, and it now says how to remove padding. The same test checks that.
