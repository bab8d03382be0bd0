# Small depots behind one NAT followed each other, and no replica

**Found by.** The report branchsite-1.

**Showed as.** Both went stale, and a revoked machine talked for 9 to over 117 s.

**Cause.** A small depot that no replica can dial follows another depot, on the ground that whoever can be dialled follows a replica. But a machine may be open to its neighbours and closed to the replicas, and the replica's word overwrote the neighbour's.

**Fix.** A root keeps its replica while a machine of another depot keeps a link to it, or one to which it has a link has dialled it back. The second part covers a ring through machines that are no roots. Any other ring ends when its members go stale (branchsite-2).

**Cost.** Small depots that share a site or a private WAN each keep a link to a replica, as public ones do.

**Test.** `TestSmallDepotsThatCanDialOnlyEachOtherKeepAReplica`, and `depots/small-depots-follow-each-other`.
