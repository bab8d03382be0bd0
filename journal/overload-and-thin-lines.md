# Children pull, and what really filled the thin lines

This continues [one-way-to-fetch.md](one-way-to-fetch.md) and [peak.md](peak.md). The simulated tests were run with other second words for the world's generator, and with a log of every frame, dial and lost packet.
Lab figures are single runs on two to four cores of a busy host, with the same log switched on. Counts repeat there, and tails do not.

## Shared chunks

A parent pushed every chunk of every manifest to each machine that watched, and so did its twin. A late machine watches, so an overloaded fleet made itself later: 8.7 GB in one run.

| Option | Verdict |
|---|---|
| Stop sharing while the parent's own work waits | This was the patch. It failed on three cores. |
| A request that waits until the chunk has come | Not built. A second stream runs backward, so the child would wait for the wrong chunk. |
| **The parent says which chunks it holds, and the child asks one holder for each** | Chosen. A machine that cannot use the blocks yet asks for one chunk now and then, as proof. |
| Say nothing more of a download that is over in 0.3 s | Tried. A manifest followed by silence held a root for 1.3 s, and a burst of joins crossed 5 times in place of 2.7. The manifest now waits 0.1 s instead. |

The gauge of the host also decided whether a late wave skips the leaves' turns. Serving a late wave only every 2 s took the depot of 200 on a full line from 7.4 to 8.8 s for a head (medians; the limit is 8).
A budget of 16 such waves, and then one in 4 s, needs no gauge. Six were too few.

## F6

`TestF6ThreeTimesTheLoadThatFitsCostsTimeInProportion` runs one rush twice, the second time on a third of the processor that the first used. 60 s would be exact proportion.

| Step, on one seed | Work, against the easy run's | Seconds |
|---|---|---|
| Pulled chunks, and only proofs of blocks that cannot be used yet | 1.23 | 73 |
| No pull while pushed blocks wait in the inbox | 1.16 | 69 |
| No pull from a source that owes chunks, nor at once on a sign of life | 1.08 (median of five seeds) | 64 |

Its first model blocked a machine for the whole cost of a message, which for a large one was 20 s. Nothing passed that, and real machines work in slices. Under that model the pushing design made 3.7 times the work and never finished, and the pulling one 2.3 times.

**The lab does not meet F6.** `peak-fifth` at a quarter of its size and 30 s needs 78 ms for each machine on eight cores. On two, which the servers share, it took 119 to 123 ms, broke P2, and finished a fifth to a quarter of the exchanges. The simulation has no calls, and these begin the collapse:

1. Calls fall back to links, 7,000 to 8,000 times. Their handshakes starve replay.
2. After 256 blocks every machine is far behind, and goes by evidence. Each newer checkpoint costs its pages again, and storing evidence grows with its layers: 29% of all processor time.
3. A parent that lacks a page asked each of its children in turn, without end.

Pausing 2 and 3 cut the answers with pages from 105,000 to 33,000, in a run that did not finish. On three cores the last build took 99 ms for each machine and recovered in 82 s, but finished only half of the exchanges and still broke P2. The first cause remains. Replay needs a share of the processor that calls cannot take.

## The window

We expected the window to be the trouble. It was not: at 0.2 Mbit/s the line was fully used, and a third of its bytes were the signers'.
One estimate for each path still replaced the special cases. It takes the best round trip and the best rate of recent answers, so a lost packet changes nothing.

| Tried for a line that other traffic fills | Result |
|---|---|
| Nothing | A head took 6.7 s in a depot of 60, against 5.5 with the old wide window. |
| Assume 0.2 Mbit/s for the first six answers | 5.7 s, but it jammed a line of 12 kbit/s for a minute. |
| Believe the gaps between the first answers | After a stall of 5 s it opened a window of over 100 kB, and `thinner-link` broke P2. |
| **Believe any gap, for small objects and up to 32 kB** | 6.4 s. Kept, but only for a slow stream with under a quarter of the line: jitter shortens gaps too, and made a queue of 0.87 s. |
| Measure again at once when an answer is late | No gain |
| More streams for a root that is crowded out | No gain. See the commit "Try more streams for a head that other traffic crowds out". |
| A probe, or longer waits, before a standby fetches something small; ending a manifest before a large block | No gain on six seeds |

## What filled the lines

| Found | Change |
|---|---|
| The lab split a depot's bandwidth between its processes, so the root of `thinner-link` had 0.1 Mbit/s. | They share one line. That is a change of the lab. With the new window, it took the burst only from 36 to 32 s. |
| Signers replaced each delayed dial, and paid trial visits to a depot to which they had links. | Two links to a depot, and no visits there. At 0.05 Mbit/s a block takes 78 s for 104. At 0.2 a single revocation takes 0.32 s for 0.49. |
| Roots queued every answer to the signers' polls, ahead of their own requests. | They send only what the line takes. |
| Every overdue machine pinged a replica. By count, 2,000 of them need 0.18 Mbit/s. | About 160 do. |
| Signers that start made 96 handshakes a second into one depot. Lost dials passed for machines that are off, which raised the pace. | A queued handshake rests its depot. On a congested line, fewer machines are therefore dialled within the minute. |
| 350 joins were spread over four times their lag, and a full line's lag stops at 2 s. `thin-link` never finished. | The spread grows with the square of the lag. |
| Machines fetched the chunks of blocks that they held. | They skip those. |
| Each waiting contact asked for the same page of 7 kB. | One at a time on a full line. The busy depot's test failed on 2 of 16 runs, for 8. |
| A leaf never asked its parent's twin for a sign of life, since that was always a little ahead. | It does. The slowest denial in the depot of 200 fell from 4 s to 1.45. |

| Lab, p99 in s | The burst, before | After | Single revocations, before | After |
|---|---|---|---|---|
| `thin-link`, four cores | 2.2 on eight cores | 3.5 | 0.56 to 2.0 | 0.71 |
| `thinner-link`, four cores | 40 | 12.4 | 1.9 | 1.8 |

Both keep every promise, and both miss their targets. On `thin-link` the denial crosses in under a second, and 2,000 machines then need over 2 s of four cores.
On `thinner-link` the root asks for the whole denial at once, which overflows the router. While its connection backs off the line is idle, so the standbys' probes find room and a dozen begin on the block.
Asking for 8 kB at first took 21 s, on two cores, and was dropped. The scenario also begins seconds after the signers' start has filled the line.

`backlog-then-burst` nearly fills eight cores, and still breaks P6. With pushed chunks a machine received 1,243 kB, single revocations took 4.5 s at p99, and 3,225 of 12,740 exchanges were late. Now it is 476 kB, 2.4 s and 2,847. Recovery takes 57 s either way.

In a flood of 30 s, 56% of calls are in time, for 55% before and 69% with the old scheduler. The cause was not found.

## The last rosters of a cold storm

99% had their roster in 4.8 s, and ten machines after 10 s. Their parent had proved them by a new page, dropped their credentials, and then judged them again by evidence of the same height without that page.
`TestAReaderThatANewPageProvesStaysOneUntilTheGuardHasSettled` shows it. With 2,500 machines on eight cores, the last roster is now whole after 5.03 s. The full size has not been run again.

## A smaller denial was not built

A thousand slots fit in about 1 kB, against 37. But the approvals sign each machine's whole identity key, of which the roster holds 8 bytes, so a receiver cannot rebuild what was signed.
Approvers would have to sign a second statement, over the slots and their entries. That changes proposal files and cold signers. The block's 270 kB would remain.
