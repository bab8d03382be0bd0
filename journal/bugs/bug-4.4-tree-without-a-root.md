# 4.4 Joining again left a depot's tree a ring

**Found by** independent testing of the agent, by a model. Two sites in one depot (KR11) were found by testing on hosts.

**How it showed.** A depot's first three machines left and joined again. They followed the next ones, which still followed their addresses, and nobody followed a replica.

**Cause.** A machine kept the addresses that a replica had named until its next start, and never read its place from the roster.
Where two sites used the same addresses, a parent and a spare were one link, which was counted twice and ended as a spare.

**Fix.** A machine takes its place from the roster soon after it has one, follows no higher slot meanwhile, and counts each link once. Cost: each newcomer reads the roster once, 1 ms at 40,000.

**Tests.** `TestADepotWhoseFirstMachinesJoinAgainKeepsItsRoots`, `TestTwoSitesOfOneDepotWithTheSameAddressesEachHaveATree`. From outside: `depots/rejoins-leave-depot-rootless`, `depots/two-sites-in-one-depot`.
