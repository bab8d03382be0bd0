# KS9: signers that were restored with their memory asked no machine

**Found by** a review of [the argument](../restores-that-cannot-be-told.md) that no signer can tell, by a model.

**Showed as** a rival block and a lost revocation, although the machine with the later head ran and was in reach 3 s later. The servers were frozen, copies of them sealed the revocation, and the frozen ones went on.

**Cause.** A pause and such a restore do look the same. But they need not get different answers: asking again is right in both, and costs a pause only time.

**Fix.** A signer whose uptime or date leaps forward by 10 s stops voting, and calls the roll with a new nonce. Without a quorum that kept running, it asks every machine and listens as at a start.
It needs no depot to vouch, or a frozen host or a stepped clock at night would take approvers.

The first version dropped its whole record of answers while dials were under way, so a leap within 4 s of one killed the signer. Independent testing of this fix, by a model, found that (`TestALeapWhileMachinesAreBeingAskedHarmsNoSigner`, `servers/leap-after-start-kills-signer`).

**Cost.** A round trip after one signer's pause. After five of twelve pause together, or have their clocks set forward, 1 to 20 s without seals.

**Left.** The holder of the later head is off, or the clocks are set right only after the first vote. A signer that was still starting when it was copied keeps the answers that it had (read, not run).

**Tests.** `TestSignersThatAreRestoredWithTheirMemoryAskTheMachinesBeforeTheyVote`, `TestAPauseOfSignersCostsSecondsThoughEveryDepotIsOff`. Script: `forks/paused-servers-lose-revocation`, which with `off` is an expected failure.

**It made a test run out of time.** `machines/sleeper-misses-weekly-rotation` lets 21 days pass by leaps of every clock, and each leap now costs the signers' 8 s of listening. The script was killed at 175 s, where it had taken 70.
That wait is for machines that no roster of theirs lists, so it cannot end early. After it timed out in CI, the script's watchdog went from 175 to 343 s, which allows 8 s for each leap. Its steps and its verdict are the same.
The same commit took the outside run's `-j` from 10 to 12 on CI's 32 cores. An independent reading by a model accepted the watchdog as no weaker.
