# 1.16 A change that a few signers refused stopped all sealing

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** A retiring thief's two denials left the leader and three signers at odds. Three refusals were not over the tolerance, the other six were no quorum, and the leader offered that block for ever.

**Cause.** The leader gave a change up only when more than the tolerance refused. And what a retiring key is owed depended on the order of arrival.

**Fix.** Whatever signers hold, a block without the change is still sealed. Once a quorum has answered and one has refused, the leader waits 1 s for the rest, and then leaves the change out for twice that if other updates wait.
The wait doubles each time up to 16 s, so a liar's refusal only delays a change on slow links. An overspent key's denials hold its retirement back nowhere, which removes that difference.
Cost: while a dispute lasts and the refusing signer is needed, an update may wait 16 s.

**Tests.** `TestL2OneSignerThatRefusesAChangeHoldsUpNothingElse`, `TestARetirementWaitsForADenialThatOnlyOneVoterHolds`. From outside: `thief-stalls-log-at-its-retirement`.

**What failed.** The stall had shown in `TestD7ADenialThatMissedTheRetirementIsReportedAndNothingInheritsIt`, and was put down to its withheld denials. That test has seven signers now, since with five it needs the holder's vote to let the machine in.
