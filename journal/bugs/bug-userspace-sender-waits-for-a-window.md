# A userspace sender waited for good before a window that was 8 bytes short

**Found by** the test for libs-5, which still failed in half of its runs without RACK.

**How it showed.** One or two of 1,000 downloads stopped after 10% loss. The sender had 296 bytes unacknowledged, a window of 288, and no timer.

**Cause.** gVisor rounds the window that it offers down to 32 bytes, so the window's end can move back. Its sender neither splits a segment that it has sent, nor probes a window that is not zero.

**Fix.** The stack's packets offer no window between zero and one segment. A receiver of 0.10.0 or before can still do this to a userspace sender.

**Test.** `TestEveryDownloadEndsOnceTheLineIsSound`. It failed in 4 of 8 runs before, and in 0 of 60 after.
