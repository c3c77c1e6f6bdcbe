# A later `subscribe` recorded an interval in vain

- **Found by** an independent model tester of the clients.
- **How it showed.** `Client(record=...).subscribe(text, start=40)` gave three parts, and the recording proved none.
- **Cause.** Only the constructors checked that a start leaves no part out.
- **Fix.** `subscribe` does too, in Python and JavaScript. A resumed run with a new recording is still allowed, since the files may be joined.
- **Test.** "a recording client takes no interval without its first parts", in both.
- **Cost.** None.
