# A depot's only machine with a way out waited minutes to become a deputy

**Found by.** The report links-1.

**Showed as.** After that machine restarted, a depot of 24 could not be called for up to 98 s. With the replicas dead, revocations stayed out too.

**Cause.** A root drew two children at random every 10 s, with no memory of which had failed or succeeded.

**Fix.** A parent remembers by slot the last two children that reached a relay, and makes deputies of them whenever it lacks one. The others take turns, the newest link first.
A root that reaches nothing outside doubles its draw, up to 16, until each child has had one turn. It also keeps every parent below it on duty, so that the lower levels are searched.

**Rejected.** If each machine tried the relays after a start, 2,000 would dial at once after a power cut. Widening the draw whenever the relays are down would crowd them as they return, or add to a line that is full.

**Cost.** While a depot of 2,000 reached no replica and no relay, about 120 of its machines dialled the relays at one time, in one simulated run.

**Left.** The first search is not quick: 310 s in that run. The memory is lost when both parents restart. Roots that have a replica but no relay still draw two at a time, which can take hours to find one machine on the third level.

**Tests.** `TestADepotsOnlyWayOutIsFoundAndRemembered`, and `depots/only-way-out-waits-to-be-deputy`. `TestFewMachinesDialRelaysThatAreDown` bounds the cost.
