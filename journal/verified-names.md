# Verified names

## The problem

`curl http://wms/` could not resolve a machine's name. The proxy could, but it asked a replica, or else up to six machines, and then made a contact to check the answer.
The roster's [bindings](roster-bindings.md) now hold 8 bytes of each name's hash, so a machine can answer by itself.

## Where the server listens

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Port 53 on a loopback address | The agent lacks the capability, containers cannot reach it, and it clashes with a forwarder that binds every address. |
| A port on the machine's mesh address | Peers can reach it, and `resolv.conf` takes no port but 53. |
| `100.64.0.0`, answered inside the TUN device | No socket, no capability, and no path from a peer. When the agent dies the address is unreachable at once, so other names lose no time. It costs a small gVisor stack. |

A userspace machine has no device, so it gets a loopback port. That is off by default: no port is free on every host, and the proxy needs none.

The domain is routed and not searched. So `curl http://wms/` still needs a search list of the host's own. A default search would let any member take over a short name of the LAN's at an upgrade.

systemd-resolved is looked at every 5 s. Signals would have needed three watches: the service, the interface, and a reverted setting.
The package has a polkit rule, since the agent is not root. An agent in another network namespace than systemd-resolved does not register, because its interface's number would mean another interface.

## Labels

A readable form such as `till-7-HASH` cannot be verified, since a machine holds only the hash: any prefix would resolve. So the label is `name-HASH`, and the log's rule for names makes it unique.

## The search

A map would cost each machine several megabytes at 400,000 machines, and upkeep at each block. Each shelf instead gets 6 KiB of filter and columns at its first search.
A look-up reads every shelf, because two machines from 0.8.0 may share a name, and an unbound machine forbids `NXDOMAIN`.

The guess was about 30 µs for the first version, and it missed the target of 100. These are ranges of three runs at 400,000 machines, each version alternating with the one before.

| | Mean, µs | p99, µs |
|---|---|---|
| A filter and one column | 102 to 115 | 186 to 209 |
| A patch's name is compared before its cells are worked out | 49 to 61 | 103 to 137 |
| A second column spares reading the entries of about 200 false candidates | 20 to 28 | 44 to 74 |

## Taking over a name

A vacant slot keeps its binding, but the next admission overwrites that, so the roster cannot remember a name's tags. The directory does, and the ledger has a row for each.
Remembering only the tags at departure was not enough: any signer may take a tag off, so a thief would clear the tags first.

A recovery forgets these rows, as it does the uses of tokens, since servers that crossed different gaps must decide alike. That is a known issue.
