# storm-3: a lost signer's revocation was neither sealed nor reported

**Found by.** The report storm-3.

**Showed as.** Only the machines of the lost branch blocked the revoked machine. No node had an alarm, and `fleet` listed nothing.

**Cause.** A node verified a denial once. After its jump another key had that number, and the denial passed for a current signer's, about to be sealed.

**Fix.** In a log that has superseded a branch, a node checks each denial against the keys that its head has. One that fails is a leftover: it is enforced, raises `unsealed`, and is not passed on.
It takes none of the replacement's room. Approved denials had the same fault, and are now treated as if their approvals had stopped counting.

**Wrong guesses.** Comparing the two authorities at the jump would be forgotten at the next restart.

**Cost.** After a fork, one more check of each denial's signatures.

**Test.** `TestTheDenialsOfALostSignerAreLeftoversAndTakeNoRoomFromItsReplacement`, and the find's script.
