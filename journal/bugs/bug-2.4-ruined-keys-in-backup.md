# `backup` and `restore` passed a ruined key file

**Found by** independent testing of restores, by a model.

**Showed as** both commands exiting with 0 for an empty `keys.age` or a zeroed `keys.json`. The restored node could not start.

**Cause.** They only looked whether the file existed.

**Fix.** Both check the keys against the card, and read the settings, genesis and permits as a start would. Encrypted keys cannot be opened without their passphrase, which a scheduled backup does not have.
So whoever makes or opens them writes `keys.sum`, a hash of the file and the public keys inside, and the commands check that and the file's form. `--passphrase-file` opens them instead.
A cold signer's keys, which have no log beside them, can now be backed up too.

**Left.** Encrypted keys that this program has never opened have no sum. Without the passphrase a flipped bit in them looks like any other ciphertext. The first start, or the first approval, writes the sum.

**Tests.** `TestNeitherCommandPassesADamagedFile` empties, cuts, zeroes and changes each file. Script: `restores/damaged-keys-pass-backup-and-restore`.
