# A returning member set its sound log aside

**Found by** an independent model tester of disks. One member was down while another got a new disk. When the first returned, both were in doubt, and the feed stayed halted.

**Cause.** The member with the new disk heard no sound majority, so it started a generation. The returning member took that for a restore that had signed nothing yet.

**Fix.** A node whose floor came from a clean stop or a boot id starts no generation unless it is vouched for. Such a floor covers all that the node promised, so no place in the log can be used again through its loss.

**Test.** `outsiders::the_feed_goes_on_when_a_member_returns_that_was_down_while_another_got_a_new_disk` in the exchange's suite. The model `leaps` now has clean stops, and fails with the earlier rule.
