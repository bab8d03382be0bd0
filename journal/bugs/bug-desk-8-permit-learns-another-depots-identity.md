# desk-8: a permit for one depot is given an identity from another

**Found by** the report desk-8.

**Showed as** a 409 that quoted the earlier holder of a name.

**Cause.** `Service.confine` kept the identity, because the message printed one.

**Fix.** It keeps nothing, and the message says "a machine in another depot".

**Test.** `TestAPermitLearnsNoIdentityOfAnEarlierHolderInAnotherDepot`, and `api/depot-permit-learns-another-depots-identity`.
