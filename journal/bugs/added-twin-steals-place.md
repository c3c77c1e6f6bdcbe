# A new query took the place of an unchanged one with the same meaning

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** With Chicago's one-second candles added in front of New York's, New York's skipped from epoch 18 to 68.
- **Cause.** The fix that keeps a place through another name of a zone made the two equal, and the first to be added took the stored place.
- **Fix.** A run remembers each place that it has taken for a respelling, and gives it also to the exact text, whenever that is added.
- **Test.** `a_query_keeps_its_place_although_one_of_the_same_meaning_is_added_before_it` in client/tests/cursor_file.rs.
- **Not taken.** Exact texts first: a later `subscribe` would still lose its place.
- **Cost.** The added query starts at its twin's place, and not at the present.
