# 3.11, 3.13 to 3.15, 3.17: connections that the agent did not find reached the address's next holder

**Found by** independent testing of the fixes to connections, by a model. 0.7.0 has them all.

| # | Whose bytes reached the next holder | Cause |
|---|---|---|
| 3.11 | A container's, idle across a restart of the agent | Linux deletes masqueraded flows with the interface, so the cut found nothing. |
| 3.13 | A container's that had been cut, after a restart | The list of ended flows was only in memory. |
| 3.14 | A container's, on a host that tracks over 65,536 flows | The cut did not read so large a table. |
| 3.15 | A connection's from before an upgrade | No record said whom it was with. |
| 3.17 | A connected UDP socket's | Only TCP sockets were destroyed. |

**Fix.** The first three came from listing what must not pass, which needs every connection to be found. independent testing proposed the reverse, and that is now the rule (`kernel/handover.go`):
once an address is cut, only a flow whose SYN this end has sent since may send to it. The addresses and those flows are kept under `/run` (`kernel/flows.go`), or a restart would reset the new holder's connections.
The list of ended flows is gone, and a cut no longer reads the connection tracker.

For 3.15, a start that finds a connection with no record notes its stored height for that slot. A machine admitted above that height is taken for a new holder (`daemon/met.go`).
For 3.17, the cut destroys connected UDP sockets too.

**Cost.** Nothing is tracked for an address that was never cut. For the others, a table look-up for each TCP packet, a few writes of 16 bytes for each connection, and at most 327,680 flows.
Once the machine itself has been shut out, that holds for every address until the next boot. In an upgrade from 0.7.0, a connection with a machine admitted above the stored head is reset once.

**Not chosen.** Asking the new holder whether it knows a flow needs no file, but takes its word. An nftables rule against flows picked up in the middle would reset every container's connection at each restart.

**Left.** A container's connection from before an upgrade, with a machine that the new agent never meets. A container's connected UDP socket, which looks like any other UDP from outside.
3.12, in which the far end sends first on a container's connection after a restart: this rule does not serve. It takes putting the NAT entries back, or an interface that outlasts the agent. Neither was tried.

**Tests.** `TestOnlyConnectionsThatBeganSinceACutPassWhateverRestarts`, `TestAnOlderConnectionIsResetAndAClosedPortStillRefuses`, `TestConnectionsThatAreOverOrUnansweredPushOutNoIdleOne`,
`TestAConnectionWithNoRecordEndsOnlyForAMachineThatWasAdmittedSince`, and in `e2e/hosts` `TestNothingOpenedToARevokedMachineOutlivesIt`. From outside, in `machines/`: `restart-hides-container-connection`,
`restart-forgets-ended-container-connection`, `busy-host-spares-container-connection`, `upgrade-spares-inherited-connection` and `connected-udp-reaches-successor`.
