# `permit withdraw` succeeded while a moved permit worked

**Found by:** reask-10.

**Showed as:** The command exited with 0 on a signer that once had a permit with the label, though the live one was another signer's.

**Cause:** The fix of servers-7 took any earlier withdrawal of the label for this request's.

**Fix:** While another signer has a permit with the label, the command exits with 4 and names that permit.

**Wrong guesses:** None.

**Cost:** Where signers share a label, a repeated withdrawal succeeds only by key.

**Test:** `TestALabelIsNotWithdrawnAlreadyWhileAnotherSignersPermitHasIt`.
