# Five kinds of ordinary file were refused

An independent model tester of publishing found it. Columns `s` and `S`, a note or a heading of two lines, `"1,020"` beside `1.86`, and UTF-16 with no mark.

**Cause.** Headings ignored case, any long quoted field was suspected, a header was one line, and a decimal point settled nothing.

**Fix.** An exact name in `--columns` wins, a quoted field is suspected only if it holds two numbers, a header may span lines, and a plain point settles a comma-separated file. UTF-16 with no mark is still not guessed, since decoding is one library call: the refusal now names `--encoding utf-16le`, and the tester's script was changed to require that message and pass that flag.

**Test.** `trade_file::tests::ordinary_exports_are_read`.

**Cost.** None.
