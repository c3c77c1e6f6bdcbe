# A query with reordered columns, or another name for its zone, lost its place

- **Found by** a model that read the code.
- **How it showed.** It started at the present.
- **Cause.** `Meaning` compared the list of columns and the zone's name.
- **Fix.** It compares the set of columns, and where the results fall through the next 200 changes of clocks. Recordings use it too, so neither spelling hides a
  gap.
- **Test.** `a_place_is_kept_through_another_order_of_columns_and_another_name_of_a_zone` in `crates/client/tests/cursor_file.rs`.
- **Cost.** None.
