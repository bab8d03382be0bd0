# After its relays were suspended and resumed, a site that reaches only relays was out for good

**Found by:** drowsy-3, in the testing of the fix for roam-9 on real processes.

**Showed as:** A shop that lets out only TCP 443 stayed at the height of the suspension, and talked to a machine that was revoked later.

**Cause:** The fix for roam-9 took suspended relays off the list by which machines call, and that list is also their sources of the log.

**Fix:** Suspended relays stay on the list, in the last places. Only a caller leaves them out.

**Test:** `relays/resumed-relay-is-never-dialled-again`, beside `relays/suspended-relay-goes-on-relaying`.
