# A stale small depot without UDP almost never tried a replica

**Found by.** The report branchsite-2.

**Showed as.** The machine that it followed was cut off from the servers, and a revoked machine still talked after 65 s.

**Cause.** Signs of life were taken for a supply of heads. Only an answer to a ping, or a chance of 16 in the fleet's size, led such a root to a replica. The same chance held back a small depot whose own replica was cut off, in a fleet of any number of depots.

**Fix.** A root that goes stale while it relies on other depots follows a replica for the next 10 minutes. Stale roots of small depots try another replica as those of large ones do; above 512 depots they take turns.

**Cost.** While too few signers run, every small depot keeps a link to a replica. The first revocation after such a cut may still take about 40 s.

**Test.** `TestASmallDepotWhoseSourceIsCutOffGoesBackToAReplica`, `TestASmallDepotWhoseReplicaIsCutOffTriesAnother`, and `depots/small-depot-never-tries-a-replica`.
