# 6.5: `rotate` and `leave` exited with 0 with the old key still on the disk

**Found by** independent testing of machines, by a model.

**Showed as** success on a full disk, with `keys` unchanged.

**Cause.** Both passed over the error of the erasing write on purpose, since the sealed head already decides which key counts. But the manual says that they answer after the erasure.

**Fix.** Both exit with 1, and say what is done and what is not. The write is tried again until it works, as before.

**Tests.** `TestRotatingAndLeavingSucceedOnlyOnceTheOldKeyIsErased`; `e2e/outside/machines/full-disk-keeps-old-keys`.
