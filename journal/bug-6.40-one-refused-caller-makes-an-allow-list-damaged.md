# 6.40 One dropped call makes a host with a list of peers say not ready (open)

**Found by** independent testing of hosts, by a model. It is what the fix of [6.33](bug-6.33-allow-list-is-called-damaged.md) left. 0.7.0 does not have it.

**How it shows.** A host lets in only db, and talks with it by UDP. Another member tries to connect once, and is dropped. `status` then says not ready and `doctor` fails, until some TCP gets in. The host's traffic goes on.

**Cause.** The dropped call counts against the firewall, and datagrams count for nothing (`kernel/selftest.go`).

**Why it is open.** No fix was tried. In both of these runs the agent sees a call that gets no answer, and datagrams in both directions:

| Run | The firewall | The host is |
|---|---|---|
| A | Lets in db, and the two answer each other | Ready |
| B | Drops everything, and each sends to the other on a timer | Not ready (6.9) |

Letting the call expire would pass the script. But a caller that tries again would still raise the alarm, and B would say ready between calls.
A fix needs to learn from the kernel whether a datagram was delivered.

**Tests.** From outside, `machines/one-refused-caller-makes-allow-list-damaged` is an expected failure.
