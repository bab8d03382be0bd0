# A restored signer used a ticket twice, and a blocked machine was back in

**Found by:** doubts-8, in the testing of 0.10.0 on real processes.

**Showed as:** A machine that had enforced the first revocation dropped it once the second was sealed.

**Cause:** A hold ended whenever its ticket was spent.

**Fix:** A revocation that a node keeps stays in force, as an unsealed one. See [A ticket that is used twice](../a-ticket-used-twice.md).

**Test:** `TestARevocationThatLosesItsTicketStaysAndASuspensionIsReportedForADay`, the blocklist's model, and `revocations/restored-signer-ends-an-enforced-revocation`.
