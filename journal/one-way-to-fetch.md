# One way to fetch: progress is proved

## The problem

In 0.8.0 a machine that downloads tells its depot so, and the others wait. Nobody can check that word, so it needed turns, precedences, reliefs and dozens of intervals.
A depot that had been away also fetched its roster many times over, and a download could hold a denial behind 32 KiB in a router.

## The comparison

`TestOutcomeOf...` in `sim/traffic` names no message. Each case has a deadline, two copies, and a few dials; the bursts also limit the large denial and single revocations.
The limits were written before the new scheduler. The old one was run with the feed as of 5db61738, and is in the parent of 3e4e352b. The new one was run at 3e4e352b, which also has other changes of that day. There are 50 seeds.

| Case | Seeds that miss any limit, old | New | Median seconds, old | New | Median copies, old | New |
|---|---|---|---|---|---|---|
| Burst, 1 Mbit/s | 50 | 37 | 3.1 | 3.0 | 1.18 | 1.20 |
| Burst, 0.2 Mbit/s | 50 | 49 | 19.2 | 18.7 | 1.60 | 1.55 |
| Burst, 0.1 Mbit/s | 50 | 50 | 35.5 | 32.8 | 1.49 | 1.35 |
| Frozen root | 42 | 3 | 28.5 | 18.0 | 2.26 | 1.33 |
| Frozen replica | 50 | 0 | 29.1 | 17.8 | 2.08 | 1.29 |
| Dripping replica | 37 | 0 | 27.8 | 18.5 | 1.90 | 1.31 |
| Depot away, 1 Mbit/s | 50 | 21 | 4.5 | 3.1 | 3.47 | 0.93 |
| Depot away, 0.2 Mbit/s | 50 | 38 | 54.6 | 6.1 | 11.3 | 1.21 |

The new scheduler wins where something fails or a depot is late, and about ties where nothing does. The misses of a depot that was away are dials, but for one seed's copies.
The slowest single revocation during a burst took 0.39 s at 1 Mbit/s and now takes 0.16 (medians). At 0.2 Mbit/s it fell only from 0.61 to 0.55.

It loses in three places:

- **The large denial itself** takes 2.56 s at 0.2 Mbit/s, against 2.01, and 5.2 s at 0.1, against 4.0. The old one put the whole denial into the router at once, ahead of the marks of 36 signers' links. A window lets those pass.
- **0.05 Mbit/s** takes 80 to 95 s, against 77 (four and five seeds).
- **A line that other traffic fills for 8 s** delays a head by 6 to 7 s, against 4 to 8. The old one pushed 32 KiB unasked. A wide window for small objects on such a line has since brought that to 4 to 6 s in depots of 10 and 60.

## What was tried

| Idea | Result |
|---|---|
| Signers sign a denial's manifest | Not built. A machine only needs to know that the depot's chunks are what its own source would send, and that source's manifest says so. |
| Share chunks only with machines that stand by | The rest dialled out for news: 52 to 64 dials a run. They now watch before they dial, and a download that lasts is shared with all. |
| Call a download lasting if the line has been busy for a second | Waves a second apart counted as one download. Shared chunks were 70% of all bytes in a quarter of `peak-fifth`. It is now one object that must last. |
| Stagger by rank alone | At 0.05 Mbit/s one stall began a herd: 8 minutes and 11 copies. An empty request that measures the queue stopped that. |
| Roots obey that probe too | On a full line one connection stalls for many seconds, and heads took over 30 s. Thin lines want one stream and lossy ones want several. The object's size decides, since copies of a small one are cheap. |
| A window of 32 KiB whenever the line is contested | At 0.05 Mbit/s it starved every other link, and did not finish in 10 minutes. |
| Shorter waits for all ranks if the object is small | No gain by itself on five seeds. With no probe and a wide window too, a depot of 200 that had lost its roots on a full line got its heads in 5.8 to 7.95 s, against 8.2 to 9.5. Kept, though in a flood of 30 s the calls that work in time fell from 0.68 to 0.50. |
| Least windows of one packet and of 3 KiB | No clear difference on five seeds. |
| Take the handshake's round trip as the path's | A path that had grown longer shut the window for good. A stream now runs empty now and then, and measures again. |
| Forget a shared manifest after 20 s | The depot stopped sharing just when the line was worst. |
| Turn a parent's checkpoint down while any other link has the blocks | Those links were themselves waiting, and 25 machines stood for 6 s. A standing source is now turned down once. |

A wrong guess cost the most time: that the window was what limited a full line. Eight variants all took 28 to 33 s. The limit was stalled connections.

## The lab

`thinner-link` has not improved. The burst was enforced after 38 s with the old scheduler and 40 s with the new, and single revocations after 0.8 and 1.9 s at p99 (one run each, on a busy host).
The line seems to be full without the download. A trace showed few pieces and a steady stream of new links across the line, from signers' visits and from machines that ask to be dialled back.

`thin-link` got worse in its last run, at 8d68aee0: the burst took 6.3 s at p99 and single revocations 2.0 s, against 3.1 and 0.47 with the old scheduler. Two earlier builds were worse than the old one too. The last section has the trace.

`cold-storm-quarter` is bound by the processor. The old scheduler spent 30 ms for each machine, so 10,000 need 37 s of 8 cores, and 5 s would allow 4 ms.
Of that, storing took 16%, reading frames 12%, signatures 12%, handshakes 10%, writing frames 10% and hashing 8%. No scheduler removes those.

## A trace of the burst

A build of 9088d92b logged every message and dial. It ran `thin-link` cut to 36 s, and `burst-quarter` cut to 3,500 machines and 18 s, on 8 cores of a busy host.

| Seen | Mended |
|---|---|
| The denial's 37 kB took 1.4 s to reach the root, in windows of four to seven packets. | The top of the tree asks for all of it at once. It took 0.9 s. |
| In `burst-quarter` a root that the denial named was told `Outside` after 8 pieces, 0.2 s after the manifest, and got no more. Late depots began again about 2 s later. | By the same change, if the requests arrive before the block is sealed. |
| Machines dropped a shared denial's chunks once they had them all, and fetched them again from their parents: 13,270 pieces. | The chunks wait for the parent's offer: 4,127 pieces. |
| The denial names about half of the machines to which signers keep links. Signers made 24 dials across the line while it was crossing. | No. |
| Nearly the whole depot is shared the block's chunks, and many machines then get the block whole too. The block's 270 kB take 6 s to cross, and need 2.2. | No. |
| During the burst of joins, 223 copies of the genesis (500 kB) cross the line, and single revocations take 0.2 to 0.5 s at p50. | No. |

We had guessed that the burst removes the parents from which the rest would fetch the denial. About 800 dials do follow, but they stay inside the depot, and begin only once the denial has crossed.

| p99 in s, one run each | Before | Only the single round trip | Both changes |
|---|---|---|---|
| `thin-link`, the burst | 3.2 | 2.5 | 2.2 |
| `thin-link`, single revocations | 0.36 | 0.53 | 0.56 |
| The same cut short and traced, single revocations | 0.73 | | 0.39 |
| `burst-quarter` cut short, the burst | 12.6 | | 2.3 |
| The same, traced | 11.5 | | 2.5 |

So the 6.3 and 2.0 s of 8d68aee0 did not come back, even before these changes, and single revocations show no clear change.

Two fault tests are sensitive to these changes. With only the single round trip, the block at 0.05 Mbit/s crossed 3.3 times.
With every shared denial kept, the depot of 200 on a full line took 8.65 s for a head, against a limit of 8. Its denial has one chunk, and that is why only denials of several chunks are kept. Neither failure was traced, or tried on other seeds.

## A long line, and signers on thin ones

On a line whose round trip grew to 2.5 s after the handshake, 2,000 admissions took over a minute. A trace showed that each stream took the delay for its own queue, and shrank its window for three round trips.

| Change | The long line | Simulated thin lines |
|---|---|---|
| Keep the window over a longer pause; a first window that follows the handshake's round trip | Failed 2 of 3 runs | Not judged |
| Take any late answer to a lone request as the path's round trip | Passed 8 of 8 | The busy depot's test fails |
| Only if it took over 2 s, and count the line as free | Passed 4 of 4 | A block crosses 0.05 Mbit/s 3.4 times |
| **Only if it took over 2 s** | Passed 8 of 8 | Pass |

That two reasonable variants each fail a test shows how little margin those tests have.

`TestLargeBlocksAndFaultsOnThinLinesBetweenServers/29` failed because a block crossed a signer's line up to seven times: in the request to vote, in a push from each replica, and in a receipt from each.
Signers now pull a large block once. That cut one signer's blocks from 1.3 to 0.4 MB, and the run ends 3.5 s before its limit. The receipts still come three times.
