# In Rust, a cursor of 0.1.0 still gave a `SELECT *` its whole window again

- **Found by** a model that compared the clients' code.
- **How it showed.** `CursorFile::open` and `Cursor::resume` took [a cursor that every other client refuses](first-release-cursor-repeats-window.md). `Cursor::overlap` then gives nothing, so a program counts the first window's trades again.
- **Cause.** The check was left to the program. Even one that made it was not safe: `open` saves the file at once, with `"size": null`, which means that no result came before. So the check failed in the first run, and passed when the program was started again.
- **Fix.** Both make the check, and `open` does so before it writes. `Cursor::read` still reads every stored cursor, since `watch` needs it for `--after`.
- **Test.** `a_file_of_the_first_release_is_left_as_it_is_until_its_owner_says_what_came_before` and `a_place_of_the_first_release_claims_no_earlier_result` in `crates/client/tests/cursor_file.rs`. Both failed without the fix.
  Tests that resumed from such a cursor for other reasons now use `Cursor::read`, or add the size.
- **Cost.** A Rust program needs the same one edit of that cursor as the other clients do.
