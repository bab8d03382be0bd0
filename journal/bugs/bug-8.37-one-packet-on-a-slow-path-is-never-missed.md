# 8.37: one unanswered packet on a slow path brought no new contact

**Found by** an independent reading of changes to tests, by a model. A test had gone from one packet to a stream, which hid it. It was shown only in that test. 0.7.0 has the same code.

**Showed as** a dead peer that was not called silent after a single packet, at a round trip of 1.5 s. The packet was dropped, where a restarted peer should have got it.

**Cause.** Silence was judged only when a probe was due: at 0.5, 2, 3.5 and 5 s. It was due at 4.5 s, and at 5 s nobody waits for the packet any more.

**Fix.** The route is also reviewed 4.5 s after its last packet, which is the longest that a peer may be silent.

**Rejected.** A review at the very moment when silence is due. That would also cut a stream's patience by up to 1.5 s, and that of a ping sent after a pause of the process.

**Tests.** `TestOneUnansweredPacketOnASlowPathHasThePeerCalledSilent`, which failed 15 times of 15 before.
`TestAPeerOnASlowPathIsNotCalledSilentBeforeItCouldAnswer` now also checks the patience itself, and fails 30 times of 30 if that is cut to two round trips.
