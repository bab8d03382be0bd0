# After a recovery, `reinstate` gave back a removed tag, and took a machine that had left

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** Both machines were proposed with no word of lost blocks.

**Cause:** An end in lost blocks was taken for a revocation, with the tags from before the gap.

**Fix:** `reinstate` refuses such a machine, and says why. `--since` names the machines that it leaves out for that reason.

**Cost:** A machine that was revoked in lost blocks must join again.

**Test:** `recovery/reinstate-ignores-lost-blocks`.
