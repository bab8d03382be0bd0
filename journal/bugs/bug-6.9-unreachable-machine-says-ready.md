# 6.9 A machine that nobody could reach said `ready`

**Found by** independent testing of hosts and of the connectors, by models.

| How it showed | Cause | Fix |
|---|---|---|
| A policy of `drop` on the fence's chain | The repair compared only rules. | [It compares the whole table.](bug-3.1-fragment-passes-fence.md) |
| A closer route in table 7411 | It removed only routes of its own metric. | The table is the agent's, and holds nothing else. |
| The mesh address's local route was deleted. | Nothing looked. | It is put back. |
| An earlier rule took one peer. | The check asked about four addresses, and accepted any one. | It asks about each part of the mesh that an earlier rule, or its table, names. |
| WireGuard's port was published under another number. | The caller's datagrams went nowhere, and the machine had nothing to send. | When a caller makes a second contact and nothing came of the first, the machine pings it, which opens the tunnel from its end. Two of those with no initiation between raise a warning. |
| Another VPN's rule dropped all that came from the mesh's range. | The tunnel answers the agent's pings itself, before the firewall. | Every 10 s the agent sends a datagram through the host's stack and answers it. If the answers never arrive, `status` and `doctor` say so. |

The last is a warning and not "not ready", and the agent does not mend it: the rule is another program's, and a firewall that lets in only certain ports looks the same from inside.

**Cost.** One local datagram every 10 s. A first exchange with a machine whose port is not reached takes 1.5 s more, and still fails if the caller is behind NAT too.

**Tests.** `TestAMachineWhoseCallersAreNeverHeardOpensTheTunnelItselfAndSaysSo`, and as root `TestTheAgentRepairsOrReportsWhatTakesOnePeer` and
`TestAFirewallThatDropsTheWholeMeshIsNamedAndAnOrdinaryOneIsNot`. From outside: `hosts/unrepaired-changes-look-ready`, `field/ports-published-elsewhere` and `hosts/own-firewall-drops-mesh`.
