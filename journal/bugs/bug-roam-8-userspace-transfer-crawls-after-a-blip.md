# In userspace, a connection crawled after one second of loss

**Found by** the report `roam`, on real processes.

**How it showed.** A request of 500 kB took up to 48 s, at two segments for each timeout.

**Cause.** With RACK, gVisor repeats only two segments after each timeout.

**Fix.** RACK is off. See [userspace TCP under loss](../userspace-tcp-under-loss.md).

**Test.** `TestADownloadNeedsFewTimeoutsAfterAWholeWindowIsLost`, and `connections/userspace-transfer-crawls-after-a-blip`.
