# 5.19: a restarted signer with a slow clock admitted expired tokens

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** a join on a token that had expired 40 s before, with a skew of 0, while a block came every few seconds.

**Cause.** The fix for 6.8 took the network's time from beacons. A signer has none at its start, and a busy log makes none.

**Fix.** No token admits by one clock alone. A signer asks the others the time on each new link and every 10 s, with the signed exchange that already times vouches, which 0.7.0 answers too.
Tokens expire by the latest of its own clock, the beacons', and the time that most of a quorum's clocks have reached. Until it knows a quorum's clocks, a machine that joins is told to try again.

Blocks' dates or a replica's word would have been less code, but then the coordinator could end tokens, or lengthen new ones.

**Cost.** One signature for each other signer and replica every 10 s. A join that comes before the answers waits for its next try.

Left: a token outlives its time if its issuer's clock is slow and so are those of half the votes that it has heard, or if it is slow and the coordinator holds the answers up for as long.

**Tests.** `TestASignerThatStartsWithASlowClockAdmitsOnNoExpiredToken`, `TestASignerAdmitsOnNoTokenBeforeItKnowsAQuorumsClocks`, `TestOneFastClockEndsNoOtherSignersToken` (a guard); `tokens/slow-signer-on-a-busy-log`.
