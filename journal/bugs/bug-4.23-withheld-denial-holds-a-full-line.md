# 4.23: a withheld denial held a depot for 11 s

**Found by** running the tests of thin lines on other seeds, by a model.

**Showed as** a large denial that reached a depot after 11 s, when its replicas announced and withheld it. The test passed only where a signer happened to have a link to the first root.

**Cause.** On a line that they had found full, machines left it to the root's download for 10 s after its last word, to allow for a stall. But a root goes on telling its depot while a copy stalls, so the stall was allowed for twice.

**Fix.** They wait 2 s after the last word, and up to 3 s more at random. The second root's replica is asked last.

**Cost.** If the first byte of an honest copy takes over 2 s, a second copy may cross. The first version of the fix left the copies on lines of 0.05 Mbit/s exactly as they were, on 24 seeds.

**Wrong guess.** That the start of the test had marked the line as full. A minute's rest before the denial left half of the seeds failing.

**Left.** On 1 seed of 80 the second root asks first all the same, and the denial takes 7.7 s. No script shows this on real processes, since it takes a lying replica.

**Test.** `TestALargeDenialGetsRoundReplicasThatAnnounceAndWithholdIt` now keeps the signers' word from the first root, and so fails without the fix.
