# Fetching and storing evidence left a late fleet no time to catch up

**Found by** tracing overloaded runs of the lab (K31, K32, X4).

**How it showed.** Replay all but stopped for over a minute. Evidence took over a third of the processor, and half of the calls became links.

**Cause.** Three loops.

1. One caller's proof gave a machine a newer checkpoint without pages. It then fetched the page of every live peer, and sent each later caller to a link, which brought another proof.
2. A machine that was far behind renewed all its pages at each new checkpoint, and told all its contacts, which did the same.
3. Each page that it learnt made it store all its evidence again, and storing replayed every proof.

**Fix.** A machine that follows the log judges other slots by its whole head, as it would have without the proof. One that is far behind pauses between renewals, for half the age of its evidence and 4 s at most, and tells a contact only once that it is ahead.
Evidence is stored behind the work that is queued, unless the machine waits for its own entry. Only a full proof is replayed, and the list of denials that a contact gets is no longer hashed anew.

**Cost.** A machine that has been far behind for 8 s learns of a rotation or a departure up to 4 s later, as a leaf does. Denials are not delayed.

**Tests.** `TestOneCallersProofHoldsUpNoOtherCaller` and `TestAMachineThatStaysFarBehindDoesNotFetchPagesForEveryBlock`. The cost of storing shows only in the profiles of [overload.md](../overload.md).
