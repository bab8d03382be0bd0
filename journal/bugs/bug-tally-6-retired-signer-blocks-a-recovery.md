# A retired signer blocked sealing and recovery after a restore

**Found by:** tally-6, in a record under load.

**How it showed:** A retired signer was left running. An empty replica took it for a current signer, and showed it the latest head. The servers were then restored, and the retired signer showed them that head. They raised `gap`, and `recover` refused, because nobody had the head's roster.

**Cause:** Servers took a later head from a removed signer, which may read neither its blocks nor its roster. Bisection found that the script first fails at fd0ba1fe, the fix for [refork-4](bug-refork-4-server-copies-the-lost-branch.md). Since then an empty replica takes no blocks until signers have told it their branch. So it passes the head on while it still goes by the genesis's signers. Before that, it caught up too fast for this.

**Fix:** A server takes no head from a signer that was removed below that head. The receiver judges, so this also holds if the removed signer runs 0.9.0. It goes by the head's own epochs, so the backup may be older than the removal.

**Cost:** A head that only a removed signer knows of raises no alarm, just as if that signer had been stopped.

**Left:** The refusal of `recover` does not name who showed the head. Each server's log does.

**Tests:** `TestAHeadThatOnlyARetiredSignerWasShownStopsNoRestoredServer`, and `recovery/retired-signer-blocks-a-recovery`.
