# Failed writes kept their room

- **Found by** an independent model tester of relays.
- **Cause.** A write that failed left its bytes in the pack, where no file owned them, and so took all the room that expiry freed.
- **Fix.** They are punched out, and the next file gets their place.
- **Test.** `forest/tests/disks.rs`. **Cost.** None.
