# A revoked certificate could hold 128 connections

Known from reading the server. Certificates never expire, and a revoked publisher or replaced member had as many seats as a valid publisher.

**Fix.** It has four, enough to be told why it is refused. Any connection ends within 20 s of its certificate's revocation. A node that has not caught up takes no publisher for revoked.

**Test.** `crowding::a_revoked_certificate_holds_next_to_no_connections`, in which all 40 stayed open before.

**Cost.** None.
