# In userspace, a spell of loss left connections hanging

**Found by** the report `libs`, on real processes.

**How it showed.** 130 s after the line was sound, up to 10 uploads lacked their last bytes, with no error.

**Cause.** With RACK, gVisor can stop a sender's timer while bytes are unacknowledged.

**Fix.** RACK is off. See [userspace TCP under loss](../userspace-tcp-under-loss.md).

**Test.** `TestEveryDownloadEndsOnceTheLineIsSound`, in which 14 of 1,000 hung before, and `connections/userspace-upload-hangs-after-loss`.
