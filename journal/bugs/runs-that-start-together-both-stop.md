# Two runs that started together could both stop

The manual admitted it.

**Cause.** The second start took over a stream that looked empty while its first rows were on their way. Those rows then got the second run refused.

**Fix.** The leader gives an empty stream one second to get its rows before a second start takes it over. Of two like streams with different names, the run whose name sorts last gives way.

**Test.** `publish::rivals::a_second_start_leaves_the_first_time_to_send_its_rows`.

**Cost.** Starting a stream that an earlier run left empty takes a second longer. If a first batch takes over a second to commit, both runs can still stop, and no row is doubled.
