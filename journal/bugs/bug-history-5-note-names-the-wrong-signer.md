# Servers named different signers as the author of one reason

**Found by** the report `history`, on real processes.

**How it showed.** Signers named the proposer of an approved revocation, and replicas its first approver.

**Cause.** The log does not say who proposed.

**Fix.** The note of an approved change names no signer. Its `signer` is empty, and `by` has the approvers.

**Test.** `reasons/servers-name-different-signers-in-one-note`.
