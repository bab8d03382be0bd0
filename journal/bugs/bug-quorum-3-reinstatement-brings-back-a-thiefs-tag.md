# A reinstatement brought back a thief's tag

**Found by:** testing the fix of doubts-10 on real processes.

**Showed as:** A thief tagged a machine, a granter moved it, and the thief revoked it. After the removal, `reinstate --since` gave the tag back.

**Cause:** The sweep looks only at machines that are in. A reinstatement took the tags with which the machine went, whose giver the move had replaced.

**Fix:** For a machine that had gone by the removal, the proposer and each approver leave out the tags that the trace finds.

**Cost:** The first such reinstatement reads the blocks from the cut-off to the removal. Signers of 0.10.0 cannot approve it.

**Test:** `trust/reinstatement-brings-back-a-thiefs-tag`.
