# A hidden pair was silent after an end had rotated twice

**Found by.** An independent record of clients behind NAT, on the work in a2454cdd.

**Showed as.** No traffic for 5 to 9 s.

**Cause.** A call waited at a relay that was behind, with a key that no later head could pass.

**Fix.** The end sends the relay its new credential.

**Wrong guesses.** The test in a2454cdd, which rotates at random, passes on 0.9.0 too. It was not brought over.

**Test.** `TestACallThatWaitsAtARelayOutlivesASecondRotation` had a gap of 7.35 s without the fix.
