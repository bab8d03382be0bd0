# sounded-1 and sounded-2: a removal left without its revocations

**Found by.** The report sounded. A first fix for [tally-4](bug-tally-4-void-removal-revokes.md) caused both.

**Showed as.** In an outage, the last approver of a thief's removal died just after approving, or could send but not hear. The removal was sealed alone, and a machine that it should have revoked talked again.

**Cause.** The removal went out at once, and its revocations waited for another node's head. A node that has a removal takes no denial from that key.

**Fix.** They always leave together, revocations first: at once for a thief, and after the wait for a retirement.

**Wrong guesses.** That a signer which hears nobody has nobody to tell.

**Cost.** tally-4 stays open for thieves.

**Tests.** `TestAThiefsRemovalAndItsRevocationsLeaveTogether`, and both scripts of `sounded`.
