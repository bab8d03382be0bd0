# A rename broke every forward to that machine

**Found by** the report `doubts`, on real processes.

**How it showed.** Connections failed, with no alarm.

**Cause.** The name was resolved for each connection, and the stored identity served only to refuse others.

**Fix.** If no member has the name, the forward looks for its identity among the peers and in the roster.

**Test.** `connections/rename-breaks-a-forward`.
