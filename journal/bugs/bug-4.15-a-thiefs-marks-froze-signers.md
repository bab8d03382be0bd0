# 4.15, 4.17: a stolen signer's marks froze the honest ones

**Found by** independent testing with a stolen signer's own program, by a model. The fix of 5.17 made 4.17.

**Showed as** a signer that did not answer for a minute during a run of tokens, so that `revoke` sent no denial (4.15). With one more update every honest signer froze, and again after each restart (4.17).

**Cause.** Any signer can log any number of a depot's closure marks, and each use counted them from the first. Signers also took on the items of a revocation that the log had refused, which cost the thief no budget.

**Fix.** What one signer can put in the log costs the others work once, in proportion to its size. A depot's count is remembered, and only items that took effect are followed.

**Tests.** `TestADepotsMarksAreCountedOnce`, `TestS4NoSignerTakesOnWhatTheLogHasRefused`; `trust/thiefs-marks-freeze-a-signer`, `trust/one-signer-freezes-all-others`.
