# An earlier reinstatement undid `revoke --owner` and `depot close`

**Found by:** quorum-4, in the testing of the fix for core-2 on real processes.

**Showed as:** The command exited with 0, and the last approval of an open proposal then brought a revoked machine of that owner or depot back.

**Cause:** Those commands select only the machines that are in, so they logged no request for the others.

**Fix:** They also log the request for their machines that were revoked earlier, and block any that has come back meanwhile.

**Test:** `suspensions/earlier-reinstatement-undoes-a-closure`, also with `owner`.
