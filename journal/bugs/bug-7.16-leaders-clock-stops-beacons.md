# 7.16: one replica's clock, 90 s off, made every node stale

**Found by** independent testing of disks and clocks, by a model.

**Cause.** Signers sign a beacon only within a minute of their own clocks, and the leader dated it by its own, for ever.

**Fix.** Signers tell their time with their health. If most of a quorum is over 15 s to one side of the leader, it uses their median, for blocks too.
So a leader with a wrong clock no longer misdates the log, and its own `status` shows the skew. Handing over would have needed the same comparison, and fails if all replicas share the wrong clock.

**Cost.** None. A hijacked leader still dates a block as it likes.

**Tests.** `TestALeaderWithAWrongClockDatesBlocksAndBeaconsByTheSigners`; `e2e/outside/machines/leaders-clock-makes-fleet-stale`.

**Wrong turn.** A plain median sided with two of four signers against the other two and the leader. It now takes a majority.
