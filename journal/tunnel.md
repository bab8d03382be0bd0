# The tunnel: peers on demand, on unchanged wireguard-go

## The problem

40,000 configured peers would cost an agent about 900 MiB, against a budget of 40. So a peer is added at
its first packet, and WireGuard was not designed for that. Figures are from a shared 32-core Xeon VM.

## Where the gate's hooks go

Tailscale's fork of wireguard-go looks peers up lazily, but in an earlier trial it delivered a packet
after `RemovePeer` had returned. We kept upstream, and stand on both sides of it: we are its TUN device,
and wrap its UDP bind.

WireGuard could have read the real device directly, with no copy. But its reader then sits in a system
call, and held packets and pings have no way in. So every device pushes into one queue, at the price of
two more copies and a hand-over between goroutines. We expected that to cost a few percent on two
cores, and could not tell it from the noise:

| Device | Cores | Bare wireguard-go | meshlock | Ratio |
|---|---|---|---|---|
| TUN | 32 | 518 (472-682) | 536 (479-587) | 103% |
| TUN | 2 | 379 (301-391) | 384 (330-412) | 101% |
| Userspace | 32 | 56 (47-58) | 194 (150-216) | 347% |

These are MB/s: medians and ranges of seven alternating runs of `-bench Throughput`.

The userspace mode gains because the queue gathers packets into batches, where wireguard-go's own
netstack device passes them one at a time.

## Five-second stalls

Reading wireguard-go showed two ways in which a first packet waits for its fixed 5 s retry. An
initiation can arrive before the other end has added the sender. And when both ends initiate at once,
each overwrites its own handshake in order to answer the other's, so both responses are discarded.
Peers that are added with packets waiting make both likely.

Rejected by reasoning:

- Restart the handshake on a short timer. A restart destroys the one in flight, so a link slower than
  the timer never connects.
- Let only the lower key initiate. Half of all first packets then wait for the other end.

Chosen: send the same initiation again; and when a response
turns out to have crossed ours, have only the lower key start again.
`go test ./internal/edge/tunnel -run - -bench FirstPacket`, with that code off (4 runs) and on (50):

| First packet | WireGuard alone | With `opening.go` |
|---|---|---|
| Plain | 2.3 ms | 2.9 ms |
| The other end adds us late | 5,178 ms | 54 ms |
| Both ends initiate | 5,067 ms | 32 ms |

We believed that a repeated initiation was harmless, since WireGuard refuses replays. It was not. A test
lost a packet once in eight runs on two overloaded cores. wireguard-go checks the timestamp and records
it in separate steps, so when copies arrive together two workers accept both, and the responder's second
session replaces the one that the initiator has begun to use. Releasing three copies at once reproduced
it in one of two runs. The receiving end now lets only one copy through.

The match is by UDP address. A peer that answers from another address falls back on the report of silence.

## A third stall: cookies

In the run at 400,000 machines, 416 late exchanges went to one busy peer. We suspected work that grows with its peers. There is
none that matters: with 3,000 live peers and 300 callers a second, a caller costs its agent 0.3 ms (`-bench Caller` in `role/agent`),
nearly all of it the gate's signatures and WireGuard's key agreement. The lists that are searched linearly do not show in the profile, and were left.

Reading wireguard-go showed a cliff instead. Once 128 handshakes are waiting, it drops every handshake message without a cookie for
a second, and the sender tries again only after 5 s. Our repeated initiation has no cookie, and the agent's new contact after 1.5 s forgets it.
Half a second's pause of a peer with 250 callers a second is enough to queue that many. So the initiator now starts again as soon as
either end demands a cookie. `-bench Burst`, on four cores and without an agent:

| 250 handshakes at once, until the last first packet | Before (3 runs) | Now (5 runs) |
|---|---|---|
| To one machine | 5.2 s | 91 to 140 ms |
| From one machine | 5.3 to 10.3 s | 82 to 194 ms |

Whether this is what happened in that run is not known. In such a burst WireGuard still takes only 20 handshakes a second from one IP
address, which our first benchmark met by giving all callers the same one.

## Peers that restart

A restarted peer has forgotten us, and one whose clock went back has its handshakes refused as replays.
WireGuard's own sign of life comes only after 10 s, and one-way traffic looks the same as a dead peer.
So after 0.5 s without an answer the tunnel pings, and after 1.5 s it asks the agent for a new contact.
That replaces the peer, which forgets the old timestamp, and the unanswered packets are sent again. A
packet can therefore arrive twice, as IP allows.

## Removal

We first called upstream's `RemovePeer` in line, since outgoing packets could not be told apart at the bind. That waits for the
uplink; [teardown.md](teardown.md) has what replaced it.

## Memory

wireguard-go starts three goroutines for each core, and its batching bind reserves 25 MiB. Neither can
be configured. So it runs only while there are peers. With the one-datagram bind that the lab uses, a
tunnel takes 1.4 kB stopped and 599 kB running on 32 cores (`-bench Memory`).

The packaged agent in TUN mode, on 32 cores and in a fleet of two, was resident in 26 MiB with one
quiet peer, 169 MiB after receiving 1 GiB, and still 172 MiB a minute later: an idle Go process does not
collect. So stopping WireGuard also returns its memory, which brought it to 27 MiB. A machine that
always has some peer keeps the buffers that it has touched until the runtime's own collections free them.

## Around the tunnel

A TUN device alone does not keep the first promise. Linux accepts a packet for the mesh address on any
interface, so a neighbour with one static route reaches a machine's services under any mesh address it
likes. And while the agent is down, mesh addresses follow the default route in the clear. Strict reverse
path filtering would stop only the spoofed sources, and is a setting of the whole host. So the agent
installs a small nftables table, and an `unreachable` route that outlasts it.

The first table was an ordinary one. Writing the manual showed the flaw: many firewall scripts begin
with `flush ruleset`, which would have removed it without a word. Checking it on a timer would leave a
gap. The table now belongs to the agent's netlink socket, so the kernel protects it and removes it
after a crash. The price is Linux 5.12.

## SOCKS5

The library that we wanted was not available to us. The proxy needs only CONNECT without a password,
so it is written here, and tested against the client in `golang.org/x/net/proxy`.
