# 4.18: a disk that kept filling made `revoke` fail with no denial

**Found by** independent testing of the record against the promises, by a model. The record's judge had excused it as KR4.

**Showed as** exit 5 at once, "the signer is down", while the machine talked on.

**Cause.** A role starts again after each fault of its disk, with a pause that doubles up to 5 s. A command that came in the pause was turned away.

**Fix.** A command ends the pause, and is served by the life that then starts. `status` and the metrics only look.

**Tests.** `TestACommandDoesNotWaitOutThePauseBetweenTwoLives`; `revocations/flapping-disk-delays-revocation`.
