# Shouts waited twice, and a root's search handed out rosters

**Found by** running the overlay's tests on other seeds, by a model.

**The last survivors of a mass failure heard a denial after over 2 s.** A machine that was shouted to from abroad waited 0.4 to 0.8 s before it shouted itself. The first half of that is
for the links, which had had their time before the first shout. Three or four depots in a row added up. It now waits only for the random half, which is what keeps a depot to one shouter.

**After a blackout, machines took their rosters ahead of the one with traffic.** A root that searched for spares dialled empty machines, since those answer pings. Each took the roster, and had no
place yet, so it went by rank 0 for one pass: it dialled a replica and searched too. It then dialled all 20 that answered, one after another. A search now passes over a machine with no roster,
and a machine that has no parents finds its place at once. The second change alone made the test fail more often, in 20 runs of 150.

**Cost.** While every other depot is empty, a root has no spare. Empty depots still get a roster from the replicas, or by the calls between depots.

**Tests.** `TestAShoutFromAbroadIsPassedOnWithoutWaitingForTheLinksAgain`, `TestARootThatGetsItsRosterDialsNoEmptyMachineAbroad` and `TestAMachineThatIsGivenARosterBeforeItsParentsIsNoRoot`.
