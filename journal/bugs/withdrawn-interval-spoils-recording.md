# A recording of several intervals failed if one had no result

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** A client that unsubscribed one of three `DURING` queries left a recording that never verified.
- **Cause.** The fix for receipts that are cut short took any run of intervals for a receipt.
- **Fix.** A receipt has one query.
- **Test.** The test of joined receipts in cli/tests/commands/verify.rs.
- **Cost.** None.
