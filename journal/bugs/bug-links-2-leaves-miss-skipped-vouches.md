# Machines that jumped behind their root never got the skipped vouches

**Found by.** The report links-2.

**Showed as.** With the servers and the roots down, the rest of a depot refused a machine that had been signed again.

**Cause.** A machine asked its source once. A root that was still fetching answered with what it had, and that short page was taken for the end.

**Fix.** A machine whose fetch has brought new vouches sends `MoreVouches` to its followers, and to those that have asked it. Those that skipped vouches ask again, and tell theirs in turn.

**Rejected.** Holding the answer back needs a time limit, since a source of 0.9.0 never answers, and two machines can each wait for the other.

**Cost.** One new message, which older agents skip. Some pages are sent twice, nearly always inside a depot.

**Left.** What a machine lacks is not stored. One that restarts or loses its source before the vouches arrive does not ask again.

**Tests.** `TestMachinesThatJumpBehindTheirRootGetTheVouchesThatItFetchesLater`, and `depots/leaves-miss-skipped-vouches`.
