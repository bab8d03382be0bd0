# Small datagrams were a quarter slower than on 0.9.1

**The problem.** Between two TUN devices, 0.9.1 passed 197,000 to 230,000 datagrams of 64 bytes a second, and its successor 143,000 to 169,000.

## The cause

The agent's profiles hardly differed, but the sending program offered fewer datagrams. The [diversion of DNS queries](verified-names.md) has three nftables chains on the output hook,
and every packet that the host sent, to the mesh or not, was tried against their ten rules. Two of those chains now begin with one rule that accepts a packet whose ports no other rule can match.

`iperf3 -u -b 0 -l 64` ran for 3 s between two agents. Each shared two cores with its end of `iperf3`, on a host whose load was 110 to 150. These are five rounds of the four, in turn.

| | Thousands received a second | Median | The sender's µs for each, median | Of that, in netfilter |
|---|---|---|---|---|
| 0.9.1 | 145, 132, 176, 186, 166 | 166 | 3.70 | 6% |
| Before | 123, 154, 128, 132, 135 | 132 | 4.30 | 18% |
| **With the first rules** | 137, 166, 153, 151, 142 | 151 | 3.88 | 13% |
| Before, with `--dns off` | 130, 179, 158, 168, 158 | 158 | 3.75 | 7% |

The last column is from one profile each. **The gap fell from 20% to 9%, and is not closed.** Half of what is left is the three hooks themselves, which `--dns off` saves.

## Wrong guesses

- **The new WireGuard library, or the packet filter.** A datagram costs the receiving agent about what it did.
- **The peer's shorter outbound queue,** of 511 batches where 0.9.1 had 1,024. It does drop more when the agent shares two cores with a flood: 86% of what the agent read arrived with 1,023, and 79% with 511.
  But the medians of three runs were equal, at 139,000 a second, and with three cores both lost about 5%. The longer queue would cost 4 KiB for each peer, so it stays short.
