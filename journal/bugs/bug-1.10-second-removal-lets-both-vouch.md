# 1.10 A second proposed removal let both signers vouch

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** After one operator proposed to retire two signers, neither was stopped.

**Cause.** To keep a thief from halting enrolment, a proposer that named more than one stopped none.

**Fix.** It stops the first that it named. A thief could name each signer first to that signer, so they compare the order of their holdings, which they already exchange, and only the lowest stays stopped.
Cost: as before, such a thief stops them until the next exchange, about 10 s.

**Tests.** `TestASignerStaysStoppedWhenAnothersRemovalIsProposedToo`, `TestAThiefWhoNamesEachSignerFirstStopsOnlyOne`. From outside: `signers/second-removal-lets-both-vouch`.
