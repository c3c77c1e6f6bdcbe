# New streams were refused around a publisher's 1,024th

An independent model tester of publishing found it. Names that had never been used were refused as too old.

**Cause.** The leader called a name unused only once some name had been forgotten, and that could first happen before the opening was applied.

**Fix.** It does so from the start.

**Test.** `a_new_name_is_known_to_be_unused_before_any_is_forgotten`.

**Cost.** None.
