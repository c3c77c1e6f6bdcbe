# Dead connections kept a publisher's seats

An independent model tester of publishing found it. After a change of address, 16 of 40 streams gave up beside a healthy leader, with a message about TLS.

**Cause.** Each connection held a seat until TCP gave up, and the hanging up replaced the node's reason.

**Fix.** A stream's connections share one seat, and one that answers nothing for 20 s is closed. Having a reconnection end the older connection was dropped: a publisher that knows one node by two addresses could evict itself for ever.

**Test.** `streams::a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why`. The 20 s have no test.

**Cost.** Any caller that reads nothing for 20 s while data waits must reconnect.
