# Ctrl-C in Python's `send` was reported as a bad number

- **Found by** rerunning a model tester's script that interrupts publishers at random.
- **How it showed.** Two of 247 runs ended with `ValueError: qty 1 is not a decimal number`. A program that skips bad rows would have dropped good ones, and run on.
- **Cause.** `str()` of a number runs pending signal handlers, and any error of it was taken for bad syntax.
- **Fix.** Python's own errors pass through. Only those of `Decimal`'s parsing mean a bad number.
- **Test.** `test_ctrl_c_while_a_number_is_read_is_not_taken_for_a_bad_row`.
- **Cost.** None.
