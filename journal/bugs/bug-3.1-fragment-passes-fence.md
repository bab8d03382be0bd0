# 3.1 A stranger's fragment passed the fence

**Found by** independent testing of the connectors, by a model.

**How it showed.** On a host that tracks connections, a LAN host with no key sent first fragments from a peer's mesh address. The kernel joined each
to the second half of a real datagram, and a program got the stranger's ports and first 1,168 bytes as the peer's.

**Cause.** The fence hooked in at priority -300. Connection tracking joins fragments at -400, whatever interfaces they came by, and gives the whole
the interface of the last.

**Fix.** The same rules now also stand in a chain at -450, `fence-first`. Moving the chain `fence` was the first idea, but a ruleset that 0.7.0 saved
names it at its old priority, and nft would refuse the whole file while a new agent runs. Cost: one more comparison of an interface's name for each packet.

The repair compared only rules, so it would have left a chain at a wrong priority. It now compares the table's flags, the list of chains, and each one's hook, priority
and policy. That also mends a dormant table (KE5) and a policy of `drop` (6.9).

**Tests.** `TestEveryRuleForWhatArrivesActsBeforeFragmentsAreJoined`. As root, in `e2e/hosts`: `TestAStrangersFragmentIsDroppedBeforeTheKernelCanJoinIt`,
`TestTheAgentRepairsEveryPropertyOfTheFence` and `TestAFirewallThatAnOlderAgentSavedStillLoads`. From outside: `hosts/fragment-passes-fence`.
