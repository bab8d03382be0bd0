# Restored servers sealed over blocks that a survivor was still sending

**Found by** independent testing of servers, by a model.

**Showed as** a fork 8.5 s after all servers but one signer were restored, with that signer behind 1 Mbit/s. An acknowledged revocation was lost.

**Cause.** A higher claim counted for nothing until it was proved, and the proof was asked for only once a pull had come back empty. A download that was going well therefore held nobody back.

**Fix.** `recovery.Bridge` sees each mark before the feed does, and asks whoever claims more than is proved for a checkpoint. The answer is ahead of the blocks on that link,
and stops every server as a machine's proof always did. A starting signer waits while such an answer is owed to it or to a replica: 4 s for a silent claimant, 20 s at most.
A link whose answer proved nothing is not asked again for 20 s.

The same rule covers two suspicions of that report. A query could confirm an old head while restored signers fetched from sound replicas, and an empty replica said that it was ready.

**Cost.** One checkpoint for each higher claim. A server that is behind now knows it, so it refuses tokens and confirmations until it has the blocks, and shows the gap alarm if a batch takes over 5 s.

**Tests.** `TestRestoredServersWaitForTheBlocksThatASurvivorIsSlowlySending`: a signer, a replica or all replicas survive, at two rates. All six cases fail without the question.
`TestAStolenMachineStallsNothingWithAClaim` keeps its limit. Script: `restores/restore-beside-a-slow-survivor`.

**What went wrong.**
- `TestAHeadIsNotConfirmedWhileALaterOneIsWithheld` withheld only blocks. The signer now got the seal, joined it with its lock and confirmed the right head. The test now withholds the proof too.
- The new test first wanted the download to end on the thin line. That is a bug of its own (a replica closed links in mid-frame), so the line is made quick after 25 s.
- Handing the proof to the feed later, to spare a server a stop of microseconds, would have revived a link that closed meanwhile.
