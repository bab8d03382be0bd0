# Which address a machine advertises

A machine advertised the local address of its link to a replica. Beside a replica on Debian that is 127.0.0.1. An IPv4 address stays
listed when its interface is down, so it was kept. With both IP versions it was whichever the resolver put first, and a caller with
only the other could not dial it.

The first two have a right answer on the host. The third has none, because the roster holds one address. These were considered, and only the last was built:

| Option | Why not |
|---|---|
| Follow the versions that the roster shows | One machine could make the whole fleet rotate, and with all three kinds of host no choice is stable |
| Leave the second address with keepers of the other version | Three IPv6-only machines would keep hints for 40,000, and each has room for 1,024 |
| Have a replica keep it, or ask the machine to call back | A new exchange, and contact would depend on the replicas |
| Prefer IPv4 unless it shows NAT, and tell each caller whom it cannot call | An IPv6-only host still cannot call a machine that has both, unless that one has `--advertise` |

Counting those machines reads the whole roster, which takes 2.7 ms for 40,000 at each `status`
(`go test ./internal/operator/daemon -run - -bench Counting`). Answers to polls leave it out.

The first version asked the kernel for each interface's state at every head and poll, on the agent's one thread. That request waits for a lock
which any change to any interface holds. A goroutine now keeps a copy, and renews it on netlink events.
