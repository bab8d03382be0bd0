# 4.10 A machine that only a live peer could dial got no revocation from it

**Found by** independent testing of the fix for [4.2](bug-4.2-contact-brings-no-denial.md), by a model.

**How it showed.** A till's depot was cut off, and an office machine that could only dial out went on talking to the till. The till still answered a revoked machine after 66 s.

**Cause.** A live tunnel makes no new contact. The till pinged its recent peers, but could not dial this one, and the office had no reason to look.

**Fix.** Every machine pings one of its last four peers in other depots at each tick. One that is overdue, and that nobody answers, replies with a call, and is then visited.
Cost: up to 2.5 MB a day for a machine that has had such a peer.

**What is left.** It takes 15 s without a head, and then up to a tick of 5 to 10 s for each of those four peers. Traffic that resumes is not a contact, and brings nothing by itself. A peer that has since met four others is not asked.

**Tests.** `TestAMachineThatIsCutOffAndCannotDialItsPeerIsVisitedByIt`. From outside, `live-peer-brings-no-revocation` **still fails**: the head now comes after 15 s, within P2, and the script allows 10 s.
