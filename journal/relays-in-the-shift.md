# Relays with 10,000 handhelds

**The problem.** In `firm-shift` at full size, a call between two depots behind NAT took 700 ms at the median even in calm, against 330 in `firm-peak`. Thousands of calls were late.
[The runs](where-the-time-goes.md#the-last-runs-of-0100) are single ones on shared hosts. **The calm is mended, and the shift still fails, with more late calls than before.**

## In calm

The figure is the median of those calls between the quieter half of the hosts, from 5 to 30 s, before any relay freezes.

| Build | ms | Other tenants |
|---|---|---|
| At the start | 620 to 760 | 4% |
| Relays on hosts of their own | 600 to 750 | 17% |
| With the first two changes below, and a third link for each handheld | 710 to 1,530 | 14% |
| With all three | 450 to 520 | 7% |

The changes were not measured one by one at this size.

- **Opened requests go ahead of queued work.** A relay opens requests beside its loop, and the result went to the back of the loop's queue. So a call waited for up to four rounds of a loop that had 4,000 links to serve.
- **Walks over the links read no roster entry of a handheld,** and a pulse decodes no block for a machine that is still listed. In the profile before, entries took 18% of the loop and that decoding 4%. Entries now take 7%, with [cheaper reads](trimming-a-denial.md).
- **[Spare links rest](handhelds-in-the-shift.md).** A count of one relay's messages showed 2.6 marks a second on each link, against 1.6 denials.

The first guess was that the relays lacked cores, since each shared a host with 700 machines. Hosts of their own changed nothing, because one loop does the work.

## After two relays freeze

From about 6 s after the freeze, calls into a NAT fail, and they do not recover when the relays thaw. All three builds ran on one set of hosts.

| Build | Dials for each machine | `enforced_ms` p99, 35 to 40 s | Late calls |
|---|---|---|---|
| Three links, each replaced when lost | 20.4 | 409 | 25,868 |
| Three links, replaced only to keep two; a slow relay is not redialled | 12.4 | 571 | 14,902 |
| Two links | 10.7 | 2,032 | 9,441 |

The middle one was kept. With two links, one handheld in fifteen is deaf for up to 25 s whenever two relays fail, at any size of fleet. The third link costs more only where six relays are overloaded with either.
Its rule for a slow relay was made a little wider after that run: a word on another link counts from the unanswered pulse, and not from the test. The narrower rule would miss a link that had answered the same pulse.

**The starting code had only 2,686 late calls, on quieter hosts, and 8,997 on crowded ones.** So these runs do not rule out that a change made the collapse easier.

## What is not mended

- **The busiest server** stops serving after 60 to 75 s, by when it has had about 15,000 callers. That was nearly half of the late calls in the middle run, and it happened to the starting code on crowded hosts too.
  It then spends 18% of its time dialling relays, once for each caller that has fallen back on a circuit, and 9% sealing replies to rings. Nothing rations those dials.
  Deleting the contact on links would remove them.
- **The relays** keep their loops over half busy. Repeated rings, each with a signature, and the walks for a source are the largest parts that could go.
- More relays were not tried. Each has 5,000 links of handhelds here, and none in the peak, which passes.
