# The packet filter

**Problem.** Both ends must enforce the rules in both networking modes, reset what a change forbids, and lose under 3% of throughput with 1,000 rules.

| Option | Verdict |
|---|---|
| Tailscale's filter | It passes every TCP segment but a SYN, and all that goes out. So a removed rule stops no transfer. |
| gVisor's connection tracker | It lives inside gVisor's stack, which only one of our modes has. We took its two timeouts. |
| Linux's nftables | It serves only the other mode, and other programs flush it. |
| One filter in the tunnel | Taken. The gate reduces the rules to two sets of ports for each peer, in 14 µs with 1,000 rules, so no packet meets a rule. |

The filter remembers who called, and no verdict. It follows flows in an open network too, since otherwise the first rules could not tell a call from an answer.
Connections outlast the agent, so it takes up an unknown TCP connection if either end could have opened it.

## What failed

Both faults need rules that allow any port in the other direction.

- A forbidden TCP flow was marked as reset, which let it expire at once if it had been idle. Its next segment was then taken up as a call the other way. It is now remembered as long as an open one.
- The lab's first run broke P7 55 times. An answer that was in flight counted as a new UDP call, and the forbidden stream went on as its answers. The other end of a known flow may now call only if both ports are equal.
  The lab had used port 7 at both ends; it now calls from another, so its checker can tell calls from answers.

## Cost

A packet took 51 ns with `slices.BinarySearchFunc` over 1,000 ports, and 22 to 32 ns with `sort.Search`. The host's load differed between those runs.

`BenchmarkThroughput` sent one TCP stream through two interfaces, ten times for each case in turn, on 8 cores of a busy host:

| MB/s | Median | Range |
|---|---|---|
| Before the filter (the parent of 0b922569) | 583 | 486 to 764 |
| No rules | 595 | 455 to 757 |
| 1,000 rules, all for this pair | 588 | 461 to 832 |

The noise is far above 3%, so the better figure is a profile of the last case: the filter has 1.0% of the processor time of both ends.
