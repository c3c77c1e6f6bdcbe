# `--resume` repeated an extended file whose stream was forgotten

- **Found by** an independent model tester of the connectors.
- **How it showed.** After 1,030 later streams, a file with one more row had 100 rows signed twice.
- **Cause.** Of a forgotten stream the exchange kept only checksums of its names.
- **Fix.** It also keeps one of its first eight rows, and `publish` asks about its own as about a name.
- **Test.** `nor_is_its_opening` in the ledger, and `a_file_that_has_grown_since_a_forgotten_run_published_it_is_refused`.
- **Left.** A forgotten stream of under eight rows, or of 0.2.0, and one whose first rows were edited.
- **Cost.** A publisher's forgotten names fill their limit after about 350,000 files, and not 520,000.
