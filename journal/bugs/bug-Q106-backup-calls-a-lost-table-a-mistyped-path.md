# `backup` exited with 2 when the store was deleted under it

**Found by:** Q106, the project's judge, while its load wiped a signer.

**Showed as:** "Its files are damaged", with the exit code of a mistyped path.

**Cause:** A missing file counted as a failure only if the error had its path, and the store's library does not always give that. This was read from the message, and the race was not repeated.

**Fix:** A missing file without a path is the store's.

**Wrong guesses:** Another run of the judge refused an exit with 1 from `backup`. That run is not traced. The judge allows it only after a wipe, and the load also cut power.

**Test:** `TestAStoreThatGoesDuringItsBackupIsAFailureAndNoMistypedPath`.
