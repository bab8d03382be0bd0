# A signer without its key file took another's backup

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** a second copy of a running signer.

**Cause.** The cards were compared only if the directory had keys.

**Fix.** They are compared whenever it has a card.

**Tests.** `TestADirectoryWithoutKeysTakesNoOtherSignersBackup`. Script: `restores/keyless-signer-takes-anothers-backup`.
