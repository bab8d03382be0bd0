# An old discard kept the signers from repeating a lost revocation

- **Found by:** ledger-5.
- **Showed as:** after a restore of all servers, a revoked machine stayed trusted and the fork stayed open, with no proposal to approve.
- **Cause:** the repeat went through `approveUnasked`, which yields to any discard of the same statement.
- **Fix:** `repeatRevocation` approves afresh. The other branch sealed the revocation, and a sealed revocation stands.
- **Wrong guesses:** none.
- **Cost:** a discard cannot stop the repeat while a machine shows that branch.
- **Test:** `TestALostRevocationIsRepeatedThoughItsProposalWasOnceDiscarded` in `internal/sim/branches`.
