# K76: an expected failure passed now and then

**Found by.** Runs of CI, in `paused-servers-lose-revocation off`.

**Cause.** The script was wrong, as a2454cdd traced. The holder's old link retransmitted the denial into a frozen replica's socket, so the servers sealed the revocation again, in a rival block.

**Fix.** The script cuts the holder off first, and also fails on a rival block alone. It then showed its bug in 6 of 6 runs. The product is unchanged, and the case stays open.
