# One flipped bit invented a witness

**Found by** an independent model tester of the whole system. The next cold start waited for an address that never existed.

**Cause.** `own-relays.txt` had no checksum, and members merge their copies.

**Fix.** Each line has a CRC-32. A damaged line is dropped, and the other members replace it. A file of 0.4.0 gains its checksums at the first start.

**Test.** `own_relays::no_flipped_bit_invents_an_entry`.

**Cost.** None. Release 0.4.0 still reads the file.
