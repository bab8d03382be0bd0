# Sharing a host with other programs

Cases from other products' bug reports broke three rules: the fence harms no traffic that is not the mesh's, a failed look changes nothing, and a look's cost does not grow with what other programs do.

Each figure is one run on a busy 32-core host, so only the large differences mean anything. The Go tests are in `e2e/hosts/bystanders_test.go`.

| Case | 0.8.0 | Now |
|---|---|---|
| A carrier's router at 100.100.0.1 before an MTU of 1,400 | The host never learns the MTU | It does, with `rp_filter` at 0, 1 and 2, and with the agent stopped |
| 40 containers, while other interfaces and containers come and go | 336 of 500 datagrams arrive | All |
| The same with 2,000 pings, and the agent's processor time in 35 s | 60 lost, 6.2 s | None lost, 3.0 s |
| 20,000 chains, 60,000 routes and 1,000 rules, while a set changes | 62% of a core | 0% |
| The same while a route changes | 64% | 1% |
| The same while an early rule changes that could take the mesh | 70% | 6% |
| The same while an interface comes and goes | 70% | 4% |

## Routers' errors

Accepting ICMP errors from the mesh's range is not enough. The way back to their source is the tunnel, so a strict `rp_filter` would drop them, and a loose one too while the agent is down.
A routing rule cannot tell that check from a program's own ping. So the fence changes their source to 192.0.0.8, which RFC 7600 sets aside for such errors.
The result is a packet that any stranger could already send, so the rule need not inspect what it quotes. The cost is that `traceroute` shows that address for those hops.

This kernel refused the rule in a user namespace, which would have failed the whole fence in an unprivileged container. There the fence accepts the errors unchanged.

## The cost of watching

The agent used to answer every announcement with two dumps of all routes and two of all chains. It now reads the announcement, and looks only if that names its table, one of its interfaces, or a route or early rule that overlaps the mesh.
It asks for its chains by name. Linux cannot list routes by prefix, so a relevant change still costs one dump, and a look for containers still reads each namespace.
For those, each watch rests 30 times the processor time of its last look, which holds it to about 3% of a core. Wall time was rejected for that, because a look can wait seconds for the kernel's lock, and the next repair would then wait minutes.

## Containers

An interrupted list of interfaces was taken for "no containers". Now a failed look keeps the last answer. That is safe only if an old answer lets in nobody new, and it did: the fence named a bridge and addresses, so a host behind a newly added port could borrow a container's address until the next look (3.24, 8.11).
IPv4's hooks do not see bridge ports, and a hardware address can be copied. So a table in the bridge family now lists the ports. The test adds a port while the agent is paused.

That made two rules needless. A namespace that cannot be read shuts only its own port. And a route with a gateway no longer shuts a bridge: only containers' own addresses and ports pass in any case, so the fence does not depend on routes at all.

**No fix.** A container that gains a second way out, and masquerades it, passes for up to a second. Its packets are those of a container whose program relays for others, which always passes.

**What failed.** An anonymous set of names is printed by `nft` as `{ "" }`, because the Go library marks it big-endian. A saved firewall then did not load. A named set works.

## Restarts at an upgrade

The package asks `policy-rc.d` for each unit. `deb-systemd-invoke restart` was not used, because it skips a unit that is static and not running, as the fence may be.
