# `status` missed a publisher that restarted and was silent

An independent model tester of the operator's tools found it. No warning came.

**Cause.** The last trade's time was read from kept acknowledgements, which a new run of the stream erases.

**Fix.** It is kept for each publisher.

**Test.** `streams::a_publisher_s_last_trade_outlives_its_stream`.

**Cost.** A number for each publisher in the snapshot.
