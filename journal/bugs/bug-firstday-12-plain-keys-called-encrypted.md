# `doctor` called keys encrypted beside a copy in clear

**Found by:** firstday-12.

**Showed as:** `signer passphrase` was killed after it wrote `keys.age`. `keys.json` stayed for good, and `doctor` said "encrypted at rest".

**Cause:** Only the command itself removed the plain file, and nothing looked for it later.

**Fix:** Whatever opens the encrypted keys removes a plain file of the same keys. `doctor` warns of any plain key file beside encrypted keys, including a file that `restore` moved aside.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestOpeningTheKeysFinishesAnInterruptedEncryption` and `TestKeysAreNotCalledEncryptedBesideAPlainCopy`.
