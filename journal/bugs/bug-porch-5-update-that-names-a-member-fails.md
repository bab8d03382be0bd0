# nsupdate failed if a record named a member

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** It got SERVFAIL or a reset.

**Cause.** The domain is matched at any offset, and the diversion no longer forwards what is not the mesh's.

**Fix.** Updates and notifications are not picked.

**Test.** `names/update-that-names-a-member-fails`.
