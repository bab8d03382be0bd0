# 1.17 A thief held up its removal behind one that could never be sealed

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** As the heir, it forged the vouch for a kept machine and got that removal approved. Its own removal then waited for it, since it was an approver.

**Cause.** Approvers did not verify the new vouches, and the guard took every open removal for one that can be sealed.

**Fix.** Approvers verify them, and a renewal leaves out a machine whose vouch is forged. A removal that has to wait, as for a kept machine, holds nothing back either:
signers add their approvals and send it out again with those that will still count, and the guard then lets the other change pass. So it never lapses in between.
Signers also renew a removal that its own thief had approved. Cost: the log may name approvers whom nobody asked.

**Tests.** `TestNobodyApprovesAForgedVouchAndOneThatWasApprovedHoldsNoRemovalBack`, `TestARemovalThatWaitsForAKeptMachineHoldsNoOtherBackAndStaysInForce`, `TestARemovalThatItsThiefApprovedIsRenewedWithoutIt`. From outside: `thief-holds-up-its-removal`.
