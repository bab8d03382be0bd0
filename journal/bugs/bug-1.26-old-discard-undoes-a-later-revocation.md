# 1.26 A proposal that the heir once discarded let a revoked machine back in

**Found by** independent testing of discards, by a model.

**Showed as** a machine that passed traffic again after a stolen signer's removal, though the plan said that its denial would be sealed.
A retirement did the same to a denial that its proposer had not held, and so did old discards on the signers that follow the heir.

**Cause.** The revocation of one machine is always the same proposal. A signer approved nothing unasked that it had ever discarded, and the forecast did not look at that.

**Fix.** A discard speaks only of what came before it. Signers stand in for a removed one whatever they discarded earlier. A discard that is made once the removal is out
is recorded a second time, under a name for that signer's denial, and only this stops them. It travels as any discard does, so a restore keeps it, and no clock orders anything.
The forecast asks the same question. For a retiring signer's denials, too, only the heir now says "sealed", and the others name it.

Comparing the discard's time with the denial's would have rested on a date that a thief chooses.

**Left.** Any discard still stops the unasked approval of a change, of a notice of 0.5.0, and of an approved denial that a recovery has made unsealable. Those stay in force meanwhile,
and a notice may have been discarded because it was pardoned.

**Tests.** `TestAnEarlierDiscardStopsNobodyFromStandingIn`, `TestADiscardTakesBackWhatTheHeirApprovedUnasked` (a guard); `approvals/old-discard-undoes-a-later-revocation`.
`TestD7ADenialThatMissedTheRetirement…` had required "sealed" of a denial that lapses, and now requires "ended".
