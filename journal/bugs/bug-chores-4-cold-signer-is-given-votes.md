# `signer add --votes` gave a cold signer votes

**Found by** the report `chores`, on real processes.

**Showed as** a log that stopped when one other signer was down.

**Cause.** The flag overwrote the votes of every card.

**Fix.** It leaves a cold card at 0, as its help says.

**Test.** `cold-signer-is-given-votes`.
