# Roots without a way out hid their depot from the relays

**Found by.** The reports connectors-3 and connectors-4.

**Showed as.** Nobody in the depot could be called. With the replicas dead, a revoked machine still talked to its neighbour after 200 s.

**Cause.** Only roots linked to the relays, and a machine became a root only if it lacked two live parents.

**Fix.** A root that reaches no relay makes deputies of two machines below it (`wire.Depute`), and draws others until some get through. A deputy's links bring denials and heads, and it passes rings up to the root.

**Wrong guesses.** Letting every stale machine try a relay would send about 1,500 dials a second to the relays whenever the replicas are down, by estimate. It would also not make the depot callable.

**Cost.** Two new messages, which older agents skip. Both the root and the deputy need the new program. A root that still has its replica takes up to 27 s to notice that its relays are gone.

**Test.** `TestADepotWhoseRootsHaveNoWayOutIsCalledAndHearsDenials` and `TestOnlyAFewMachinesStandInForRootsAndOnlyWhileThatIsNeeded`.
