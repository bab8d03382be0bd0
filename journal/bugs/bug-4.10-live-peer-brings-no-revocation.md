# 4.10 A machine that only a live peer could dial got no revocation from it

**Found by** independent testing of the fix for [4.2](bug-4.2-contact-brings-no-denial.md), by a model.

**How it showed.** A till's depot was cut off, and an office machine that could only dial out went on talking to the till. The till still answered a revoked machine after 66 s.

**Cause.** A live tunnel makes no new contact. The till pinged its recent peers, but could not dial this one, and the office had no reason to look.

**Fix.** Every machine pings one of its last four peers in other depots at each tick. One that is overdue, and that nobody answers, replies with a call, and is then visited.
Cost: up to 2.5 MB a day for a machine that has had such a peer.

That took up to a tick of 5 to 10 s for each of those four peers, and a peer that had since met four others was never asked. So a machine that is overdue and hears no replica now also hails
each peer that sends it traffic. A hail is one of the tunnel's own pings, which 0.7.0 only answers. The peer pings the machine at once, and visits it if it is behind.
Cost: while heads are overdue, four datagrams in 30 s for each peer that sends.

**What failed.** Leaving the visit to the call that follows the ping's answer. The test failed, probably because the call can pass the answer.
Hailing as soon as heads were overdue: 15 s without signers then had the whole fleet hail. A machine now pings a replica first (`TestAReplicaThatAnswersPutsHailsOffUntilTheHeadIsStale`).

**What is left.** A machine takes 17 s to find that it is cut off. If its peer learns of the revocation just after a hail, the next is 30 s later. A peer of 0.7.0 does not heed one.

**Tests.** `TestAMachineThatIsCutOffAndCannotDialItsPeerIsVisitedByIt`, `TestTrafficThatResumesBringsACutOffMachineItsPeersRevocation`, `TestAPeerThatSendsTrafficIsHailedOnce`. From outside: `live-peer-brings-no-revocation`.
