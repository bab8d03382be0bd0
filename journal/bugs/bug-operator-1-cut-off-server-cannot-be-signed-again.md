# A server with a guarded tag could not be let back after a stolen signer's removal

**Found by:** the report `operator`, on real processes.

**Showed as:** `sign --again` was refused on every signer, and repeating `revoke-keys --keep` advised `sign --again`.

**Cause:** One signer may vouch again only for a machine whose tags it may grant. Only a removal could carry an approved vouch, and a repeat of a sealed one was refused.

**Fix:** For such a machine the repeat makes a proposal that holds only the new vouches. The refusal of `sign --again` names that command.

**Cost:** The proposal opens an epoch, which voids the other open proposals.

**Test:** `signers/cut-off-server-cannot-be-signed-again`.
