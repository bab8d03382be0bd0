# 8.17: a join that `leave` has abandoned can be admitted later

**Found by** independent testing of the fix for 8.1, by a model.

**Showed as** a machine with no keys that held its name and the token's use. In 0.7.0 `leave` failed on an unfinished join.

**Cause.** The application may be waiting at its issuer when the identity is erased.

**Fix.** `leave` abandons a join only if nothing can come of it: the machine has made no request yet, or its last was refused. Otherwise it waits 3 s for an answer. A machine that is
admitted then leaves in the usual way, and with no answer the command exits with 5 and keeps the keys.

**Cost.** A join whose issuer is down cannot be abandoned, as in 0.7.0. Another token still replaces it.

**Left.** Another network's token ends the identity whatever is under way, and an application by hand is the operator's to withhold.

**Rejected.** Leaving later in the background would exit with 0 on a machine that may be wiped the next minute.

**Tests.** `TestAJoinIsAbandonedOnlyIfNothingCanComeOfIt`. Script: `joins/abandoned-join-is-admitted-later`.
