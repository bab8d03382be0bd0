# After a recovery, the preview missed machines that lose access

**Found by:** the report `filter`, on real processes.

**Showed as:** `rules check` said "No machine loses access" of a change that cut a till off.

**Cause:** A stand-in's depot is a made-up name for a hash, which no rule selects.

**Fix:** The preview gives a stand-in the depot, among those of the rules and the machines, that has its hash.

**Cost:** None.

**Test:** `access/preview-misses-machines-after-a-recovery`.
