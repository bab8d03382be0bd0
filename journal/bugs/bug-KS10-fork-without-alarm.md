# A fork could go without an alarm

**Found in** the project's own records, by a model.

**Showed as**, in the simulation, no alarm when a machine on a lower rival chain linked to a server that had caught up in one batch.

**Cause.** Evidence takes two seals at about one height, and that server holds only the batch's last.

**Fix.** The server asks such a machine for its checkpoint. A valid seal on another block than its own raises the fork alarm, with or without evidence to export.
A rival that is higher already stops the server, with the gap alarm.

**Left.** Others cannot check what that server knows, since its half would be the chain of headers up to its next seal. Any server that was up at that height has the evidence.

**Tests.** `TestAServerThatCaughtUpInOneBatchStillFindsALowerRival`.
