# A filtered board was refused at a quarter of its budget

- **Found by** an independent model tester of proofs, with 130,000 symbols.
- **Cause.** The estimate scaled a proof of 32 scattered symbols, paths and all. A proof of every lane has next to no paths. The sample also always had the first symbol, which is often the busiest.
- **Fix.** Each lane is measured without its path, over the window that was asked for, and the largest eighth stand only for themselves.
- **Test.** `relay/tests/relay/budgets.rs`.
- **Cost.** The estimate now errs on the low side. What passes a frame is still refused.
