# K69: the lab's attacks missed chunks and datagrams

**Found by** the review of changed tests.

**Showed as** nothing, which was the fault. The liar left requests for chunks unanswered, intruders called only on links, and one test counted a message that its machine could no longer send.

**Cause.** The protocols changed, and the attackers did not.

**Fix.**

- The liar's `forge` offers blocks and rosters in chunks: false chunks under a true manifest, and false manifests. Victims start at different forgeries, so a short lie tells more of them.
- An intruder that shows a credential also calls in datagrams, as itself and as the holder of its slot. The record says how far it got, and being admitted counts as an answer.
- `TestARootInMidFillDoesNotHoldItsDepotBack` requires what the old test stood for (F3): the depot has a large block within 3 s while its root is starved.

**Wrong guesses.** A target that runs alone declines every call, so the test needs a neighbour. Ignoring the contact's verdict let no intruder in, because `Gate.Add` judges again.

**Cost.** None to the product.

**Left.** The lab's intruders do not call through relays, and its liars offer no denial in chunks. The simulator's tests do both.

**Tests.** Each was seen to fail on a product with the fault put in.

| Test | Fault |
|---|---|
| `TestC5ForgedChunksReachTheCheckThatStopsThem` | A chunk's hash is not checked. |
| `TestAnIntruderCallsByDatagramAndIsNoticedIfItGetsIn` | Both verdicts of the gate are ignored. |
| `TestARootInMidFillDoesNotHoldItsDepotBack` | Large blocks are left to the root. |
