# One flipped bit in a pack made expiry erase newer history

- **Found by** two independent model testers, of relays and of history.
- **Cause.** Expiry punched a hole over whatever range the pack's table gave, and that table has no checksum.
- **Fix.** A range is freed only if its first block, whose checksum covers the file's name, gives just that length. Otherwise its room comes back with the whole pack's.
- **Test.** `forest/tests/storage.rs` flips each of 40 bits of the expiring slot.
- **Not taken.** Punching all that no live slot covers would trust the other 1,023 slots instead, and erase a live file whose slot is damaged.
- **Cost.** One block is read for each file that expires.
