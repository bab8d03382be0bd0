# reask-6: a signer that had lost its disk blamed a later request

**Found by:** trying the fixes on real processes.

**Showed as:** An operator revoked machines with no reason, and the signer lost its data. A permit then asked for one of them, and the log named that permit as the cause.

**Cause:** The signer had no trace of the first request, and took the second for the retry of a request whose note a crash had lost.

**Fix:** It assumes that only for a revocation that was sealed after its store's memory began.

**Wrong guesses:** None.

**Cost:** If a permit's note is lost together with the disk, the retry no longer logs it. The two runs look the same to the signer, so the cause is shown as not known.
An operator's repeat still fills in a missing reason or actor.

**Tests:** `TestASignerThatLostItsDiskBlamesNoLaterRequestOfTheSameDay`, and `reasons/emptied-signer-charges-and-blames-a-permit`.
