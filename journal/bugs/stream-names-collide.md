# A stream was refused for another whose name began alike

An independent model tester of the publishing fixes found it. `--stream eu --resume` was refused beside a stream `eu~a`, and after a first fix `file-eu` still was beside `file-eu~a`.

**Cause.** Whatever came before a `~` was taken for the name that 0.2.0 gives a file.

**Fix.** Only `file-` and 32 hexadecimal digits is, by one rule for the command and the exchange.

**Test.** `resuming_a_family_s_name_does_not_repeat_one_of_its_streams`.

**Cost.** None.
