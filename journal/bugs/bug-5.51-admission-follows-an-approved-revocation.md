# 5.51 A depot's token admitted a machine after `approve` had reported the depot emptied

**Found by** reading the fix of 5.41, and then a trial on real processes, by a model.

**Showed as** a trusted machine, admitted one block after the revocation that emptied its depot, though `approve` had exited with 0 before. Its join had been signed in an outage,
and the servers were killed as `approve` returned. 2 of 3 runs showed it.

**Cause.** The closure is a second update, which follows the revocation's seal. A lone `revoke` waits for it, but `approve`, `proposal import` and `proposal wait` did not.

**Fix.** They report a revocation only once the closures that it calls for are sealed. After that, a signed admission has lapsed.

Closing ahead of the seal would go by a head that may lack a machine which has joined, and end tokens that no plan had named.

**Cost.** A revocation that empties a depot is reported a block or two later.

**Left.** A join that is under way while the command runs can still be sealed between the two updates, as it can just before them. `list --depot` shows it by the time that the command succeeds.
A signer whose own removal is approved closes nothing, and does not wait. Nor does one of 0.7.0.

**Tests.** `TestAProposalIsInForceOnlyOnceTheDepotThatItEmptiesIsClosed`; `record/admission-follows-an-approved-revocation`.
