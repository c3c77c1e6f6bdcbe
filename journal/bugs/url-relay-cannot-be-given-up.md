# A relay that is listed by a URL could not be given up

- **Found by** an independent model tester of the whole system.
- **How it showed.** `recover --without` refused every spelling of a dead relay whose URL had a path, so the recovery never ended.
- **Cause.** The command took only `host:port`, and the members know such a relay by its whole URL. Their advice hid the path.
- **Fix.** It takes any relay's address, also in the form that messages show.
- **Test.** The scene `relay_with_a_path_is_given_up`.
- **Cost.** None.
