# A cut-off signer's API called a trusted machine revoked

**Found by:** api-2.

**Showed as:** `GET /v1/revocations/NAME` answered for an earlier holder of the name, from an old head.

**Cause:** `Progress` took a revocation for final. It is final for an identity, but a name or address passes on.

**Fix:** A machine that has gone is reported from an unconfirmed head only if it was given by its whole identity.

**Wrong guesses:** None.

**Cost:** Such a request by name needs a quorum.

**Test:** `TestANameThatHasGoneIsCalledRevokedOnlyAtAConfirmedHead`.
