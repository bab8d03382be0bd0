# 5.35: a revocation that signers approved unasked left its depot open

**Found by** independent testing of depot closures, by a model.

**How it showed.** A signer denied a depot's last machine and died. The others revoked that machine as they retired the signer, or removed it as stolen, and the depot's token still admitted.

**Cause.** The fix for 5.27 covered only the machines that a retirement's own proposal lists.

**Fix.** A signer that stands in for another's lone denial proposes it with the wish to close. A sealed `--keep-tokens` mark outranks that. An approved denial that is approved again keeps the wish that it had.

**Cost.** A denial does not say whether its command kept tokens. If that mark was never sealed, or the command ran on 0.7.0, the emptied depot's tokens end and must be issued again. No plan says so first. The other choice leaves a token of a revoked depot working, by default.

**Tests.** `TestARevocationThatSignersApproveUnaskedClosesTheDepotThatItEmpties`; `restores/unasked-revocation-leaves-depot-open`, also with `stolen`. The properties have no removals of signers.
