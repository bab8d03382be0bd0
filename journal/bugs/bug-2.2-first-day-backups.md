# Signers restored from the first day's backups started a rival log

**Found by** independent testing of restores, by a model. The sampling of 100 machines (KS2) was in the project's own records.

**Showed as** a quorum that confirmed an empty list and sealed a rival block 1, with the whole fleet running.

**Cause.** Only a signer that saw a block wrote `held-a-log`, so a restored store of height 0 passed for a new network's. More widely, a signer threw away two things that it could know:
that `restore` had put its store there, and how far an earlier store in the same directory had come.

**Fix.** That file now holds the signer's past: the stored height, that head's replicas, and a mark that `restore` sets and the first confirmed vote clears.

| The signer finds | It |
|---|---|
| a store below the height | waits for that height, and `recover` then ends tokens, since blocks are known to be lost |
| the mark | needs a fresh answer from every machine of its roster, and does not go on from an empty roster |
| the mark, and most replicas say that their stores have taken part in sealing | asks the usual sample. Those replicas hold all that was acknowledged. |

`recover` also polls the whole fleet, and says how many machines answered.

**Cost.** A small synced file, at most once a second. After a restore of most signers and most replicas, one machine that is off makes `recover` necessary.

**Tests.** `TestABackupFromBeforeTheFirstMachineIsNoNewNetwork`, `TestRestoredSignersHearEveryMachine`, `TestSignersWhoseStoresAloneAreSetBackKnowIt`, `TestAPowerCutBeforeABlockIsStoredSetsNoSignerBack`,
`TestRestoredSignersAskOnlyASampleIfMostReplicasWereNotRestored`, `TestARestoredDirectoryIsNeverANewNetworks`. Script: `restores/first-day-backups-start-rival-log`.

**What went wrong.** The first version always asked every machine. `TestScripts/unattended` restores the only signer beside its sound replica, with one machine gone for good, and it never came back.
That is a documented use, hence the replicas' word. A replica that lies gains only the rule of 0.7.0.

Keeping the sealed checkpoint in the file, and not just its height, would stop the other servers too. But a head without a roster cannot be recovered from, so it could stop them for good.

What remains is in [restores-that-cannot-be-told.md](../restores-that-cannot-be-told.md).
