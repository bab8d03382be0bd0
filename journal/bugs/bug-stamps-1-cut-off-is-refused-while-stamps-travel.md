# stamps-1: a cut-off by time was refused while its stamps were on their way

**Found by.** `TestOneWrongClockAmongTheOthersMovesNoCutOff`, which failed on 2 of 100 seeds and had been changed to allow the refusal.

**Showed as.** Just after a block, a signer refused to turn the time of a theft into a height. It gave the right height a few milliseconds later.

**Cause.** The signer waited for a quorum only if the time was after its head. Otherwise it judged at once, by the stamps at hand.

**Fix.** It asks a quorum before every such refusal. Stamps that the others have already sent travel ahead of their replies.

**Wrong guesses.** That the race was the test's.

**Cost.** A refusal takes one more round trip, or 2 s without a quorum.

**Left.** The signer can still refuse if it needs the stamps of a signer that answers after the quorum, or stamps that a busy signer holds for up to 2 s.

**Test.** That test, in its first form. It now passes on 500 of 500 seeds.
