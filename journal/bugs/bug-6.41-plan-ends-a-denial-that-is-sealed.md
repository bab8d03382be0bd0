# 6.41: a removal's plan said that it ends denials which were then sealed

**Found by** independent testing of removals, by a model.

**Showed as** "It ENDS the unsealed revocations of 1 machine", after which the signers revoked that machine for good.

**Cause.** The list had every denial whose signatures the change outdates. It left out two later rules: the heir has those revoked that it held before the cut-off, and a change waits for those that it has at stake.

**Fix.** The review asks those same rules, and lists their machines apart (`notices_sealed`). A dry run goes by the time that proposing it would note. Only the heir knows when it got a denial, so another signer names the heir (`notices_decided_by`).

**Left.** Sealing still needs enough signers that hold the denial. The plan says so, and gives the command that makes sure.

**Tests.** `TestARemovalsPlanSaysWhatBecomesOfEachDenial`; `signers/plan-ends-a-denial-that-is-sealed`.
