# 8.36 With `/run` full, a restart of the agent resets sound connections (open)

**Found by** independent testing of hosts, by a model. The fix of [3.20](bug-3.20-connections-from-before-the-upgrade.md) brought it.

**How it showed.** Of 200 connections that were opened while `/run` was full, a restart reset the 73 whose records lay beyond the file's last page.

**Cause.** A connection that is not on record cannot send to a machine that was admitted after the records began, and the file took room only as it wrote.

**Tried.** The file set aside 1 MiB. That crowded out the shadow and let a revoked peer in ([4.33](bug-4.33-reserve-in-run-crowds-out-the-shadow.md)), so it was undone.

**Why it stays.** Neither of two other ways was built, since each trades a reset for a leak.
Room that is taken after the shadow's is still room that the shadow lacks when it grows, or writes its next copy beside the last, and giving it back then races with whatever fills `/run`.
Records that spill to the agent's disk cannot be erased once that turns read-only, and one that outlived a cut would let its connection reach the address's next holder.

That the same machine still holds the address cannot excuse a missing record: an idle connection with an earlier holder looks the same ([8.30](bug-8.30-second-upgrade-resets-a-connection.md)).

**Test.** `connections/full-run-resets-connections` is an expected failure.
