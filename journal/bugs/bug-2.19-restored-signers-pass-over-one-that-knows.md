# 2.19: restored signers did not hear one that knew of lost blocks

**Found by** independent testing of an operator's work, by a model.

**Showed as** a withdrawn token that admitted a machine. One signer was restored in place and knew of a later height; the others went on, or only ended their wait.

**Cause.** What a signer had held never left it.

**Fix.** It answers each roll call of a starting signer with that height, signed for the call. The other then waits as if it had held that itself, and `recover` there recovers in full.
The word counts for nothing if most signers have kept running, or for one block that a signer is still locked on.

**Cost.** At first the word had no proof, which [a thief could use](bug-7.26-bare-claim-stalls-a-joint-start.md). One kind of mail, which 0.7.0 skips.

**Left.** A signer that is off until the others have gone on [follows them](bug-7.21-late-signer-after-an-ended-wait.md).

**Tests.** `TestRestoredSignersHearOneThatHasHeldMore`, `TestWordOfAHigherHeadHoldsSignersUpOnlyIfItIsSignedForThisStart`. Script: `recovery/recover-passes-over-signers-that-know`, also with `two` and `all-on`.
