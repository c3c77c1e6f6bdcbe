# A backup took a new node's denial for that of the member whose address it had

- **Found by** an independent model's reading.
- **How it showed.** A member with the only sound copy of a file was down, and its replacement ran at its address. `backup` reported the file as a gap that all members share, and not as missing.
- **Cause.** It accepted any node's certificate at a member's address.
- **Fix.** Each of its connections demands that member's own.
- **Test.** `replacement::a_backup_does_not_take_a_new_node_for_the_member_whose_address_it_has`, which failed before.
- **Cost.** None.
