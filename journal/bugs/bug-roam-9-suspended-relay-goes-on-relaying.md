# A suspended relay went on carrying calls

**Found by** the report `roam`, on real processes.

**How it showed.** Half of the new calls went through it.

**Cause.** The lists of relays left out only those that had gone.

**Fix.** They leave out suspended ones too, at the ends and at the relay. A relay that is cut off stops by itself, since only its credential shows that. No test covers the cut-off.

**Test.** `relays/suspended-relay-goes-on-relaying`.
