# KL26: jumps that waited for a replica's directory held up its other large answers

**Found by** a reading of the code, by a model. It was first reproduced by the test below.

**Showed as** a request for blocks that got no answer while the directory loaded, behind 64 jumps.

**Cause.** After a signer's removal a jump needs the directory, and it waited for that while holding one of the 64 turns.

**Fix.** It gives the turn back, and goes to the front of the queue once the directory has loaded. It costs nothing.

**Test.** `TestJumpsThatWaitForTheDirectoryHoldUpNoBlocks`. There is no script: a load lasts long enough only with a very large log.
