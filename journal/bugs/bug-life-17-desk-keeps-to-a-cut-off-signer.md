# A desk kept to a signer that was cut off

**Found by** the report `life`, on real processes.

**How it showed.** Each `revoke --permit` exited with 5, although the file's second signer was well.

**Cause.** The desk took the first signer that gave a status.

**Fix.** If that signer shows no quorum within a second, the later ones are asked at once, and one with a quorum is taken. If none has one, the first still signs. With several signers in the file, a command costs one more roll call, and two to four seconds without a quorum.

**Test.** `TestADeskPrefersASignerThatHasAQuorum`, and `tokens/desk-keeps-to-a-cut-off-signer`.
