# 5.69: a stale discard makes a restored signer take back its renewed approval (open)

**Found by** independent testing of the fix of [5.65](bug-5.65-restarted-signer-leaves-its-list-short.md), which brought it, by a model. 0.7.0 does not have that code.

**Showed as** a proposal that vanished after its proposer was restored, with no command given. That signer had discarded it and proposed it again, and another had been off in between.

**Cause, by reading.** It gets its newest list first, as it must from 0.7.0, and then the old discard without the word that it was undone. That looks just like a discard which the list has missed, so it lists it again.

**Why it is open.** No other fix was tried. Undoing 5.65's would have a signer of 0.7.0 count an approval that was taken back, and revoke machines for good. Here the operator approves again.

**Test.** `record/stale-discard-takes-back-a-renewed-approval` is an expected failure.
