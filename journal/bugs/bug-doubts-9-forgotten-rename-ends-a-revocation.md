# A restarted signer forgot an unsealed rename, which then ended one of its revocations

**Found by:** doubts-9, in the testing of 0.10.0 on real processes.

**Showed as:** The rename was sealed on the ticket of the signer's last revocation, and that machine talked again.

**Cause:** The outbox is not stored, so the ticket looked free. The hold then ended with its ticket.

**Fix:** As for doubts-8. See [A ticket that is used twice](../a-ticket-used-twice.md).

**Test:** `revocations/forgotten-rename-ends-a-revocation`.
