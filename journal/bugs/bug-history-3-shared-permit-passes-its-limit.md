# A shared permit passed its daily limit

**Found by** the report `history`, on real processes, which also found history-4. The known issue Q8 is the same bug.

**How it showed.** A permit for 8 machines revoked up to 14 when four signers were asked at once. An issuer that was cut off before `permit accept` used the whole limit again.

**Cause.** Each signer took its share from its own head, and a sealed charge could take shares that others still held.

**Fix.** A share shrinks only by its signer's own sealed charge. See [shares of a permit](../shares-of-a-permit.md).

**Test.** `TestASharedPermitKeepsToItsLimitInRandomRuns`, `tokens/shared-permit-passes-its-limit-with-no-fault` and `tokens/issuer-that-missed-the-acceptance-doubles-a-permit`.
