# Enforcing access rules on a machine

**Problem.** Both ends must enforce the rules in both networking modes, and reset only what a change forbids. The filter may cost 3% of a stream with 1,000 rules,
and a change of rules on a server with 20,000 peers must not keep a revocation waiting. The filter of a2454cdd was the start. It dropped allowed UDP, and had no trial mode and no log.

## Where it lies

| Option | Verdict |
|---|---|
| Pass every TCP segment but a SYN | A removed rule would stop no transfer. |
| gVisor's connection tracker, or nftables | Each serves only one of the two modes, and other programs flush nftables. |
| One filter for each peer, in the tunnel | Taken. It remembers who called and never a verdict, so new rules apply to old flows. |
| Judge outgoing packets only as WireGuard reads them | Not built. Refused packets would use up their peer's share of WireGuard's queue. They are judged on the way in, and again only if the terms changed while they waited, as after a freeze. |

## The cost of a packet

`BenchmarkThroughput` sent one TCP stream through two TUN devices on 8 cores of a quiet EPYC VM. The commits ran in turn, ten times each.

| MB/s | Median | Range |
|---|---|---|
| Before the filter (cd7d9dc0) | 758 | 678 to 850 |
| No rules (6e213c3d) | 737 | 586 to 785 |
| 1,000 rules, all for this pair | 746 | 684 to 846 |

The noise exceeds the differences, so a profile is the better figure: the filter has 1.4% of both ends' processor time, with or without rules.
An open network pays that too, since the first rules could not otherwise tell a call from an answer.

## The cost of a change

a2454cdd worked out each peer's ports on the agent's loop, and then called `AddPeer`, which may wait 10 ms for each peer in a rush. Now the gate only notes each peer's rules, tags and depots.
The tunnel works out the ports at that peer's next packet or in a sweep, once for all peers that are alike. With 20,000 peers and 1,000 rules, on three cores of a busy host:

| Step | Time |
|---|---|
| The gate's review after any change of authority (`BenchmarkReviewOfAllPeers`) | 10 to 13 ms |
| The same with new rules, reading every peer's tags again. The first rules and a machine's own retag still do that. | 41 ms, in one run |
| The same, keeping the tags when no machine was amended | 17 to 21 ms |
| Noting the terms in the tunnel (`BenchmarkChangeOfRules`) | 10 ms; worst 29 |
| The sweep, beside the loop | 87 ms; worst 213 |
| Removing a peer during the sweep | 0.08 ms; worst 8.8 |

So a revocation that arrives at the worst moment waits about 30 ms, of which rules add 18. One set of rules for the whole tunnel would save most of that.
It was not built, because a machine that is catching up judges different pairs by different checkpoints.

## Who called, in UDP

a2454cdd took the first sender for the caller. If the callee had once sent first, the first rules dropped an allowed stream for two minutes.
Letting any allowed sender take a flow over has the opposite fault: under "servers may call handhelds on `*`", a server's answer would keep a forbidden stream going. The two cases are the same on the wire.

Now each end that has sent is a caller. The one exception needs two signs together: the flow began from a port of the range that Linux lends, and the rule opens that whole range.
What remains is a flow that began from a fixed port above 32767 and is allowed only by such a rule, the other way. It still waits two minutes.

**After a restart.** Passing whatever could be an answer would let a peer reach any port from one that it serves. So the flows go to a file at an orderly stop, and the next start takes them under its own rules.
Writing each flow as it begins would cover crashes too, at the price of a write for every DNS query. After a crash, answers wait for the caller's next datagram.

## A machine that cannot tell

A lagging machine may hold a pair's pages from two checkpoints. a2454cdd dropped the tags that it could not date, which reset allowed connections. The gate now keeps such a pair apart, and resets nothing.
The same holds for a depot that the older checkpoint contradicts, and for a machine that has lost a head and has only its peer's page back. A full disk's summary holds no tags, so none is kept across an amendment.

## Trials and the log

Only the callee reports a call that rules in trial would refuse, so a sum has each once. The answers have the shape of a poll's reports, which needs no new message. Each costs a signature, so a machine gives 16 at most.
A machine with nothing to report says so too: otherwise silence would look like safety.

Accepted connections go to a file of their own. In the agent's log, a busy server's calls would push alarms past journald's rate limit.
