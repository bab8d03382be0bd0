# Auditing the lab

Every figure and most of the confidence in the six promises come from one lab and one checker. So they were read again, apart from
their making, for five things: a check that cannot fail, a sample that is dropped, a clock that starts late, work or verdicts that
machines share, and a lab machine that differs from the shipped agent.

## Four gaps in the checker

Each has a test, and each test fails on the checker as it was.

| Gap | Why it mattered | Now |
|---|---|---|
| A run passed if **one** revoked machine was in mid-transfer | A transfer began 1 s before its revocation. One that took longer was neither a transfer nor a lock-out, because the revocation ended its 5 s. In one overloaded run 28 of 80 flowed, and that broke nothing. | Transfers begin 5.1 s before. Each must flow, unless a fault had one end away. |
| A crash excused any wait before it | An exchange that had failed for 6 s passed if one end then crashed and it worked after the boot. | A fault excuses only if it begins within the 5 s. |
| A boot over 1 s late restarted the recovery clock | The checker told "kept down by another fault" from "booting" by that second. So the slower a mass boot was, the better it looked. | Only the faults' own times excuse. A submitter's clock follows the same rule. |
| Next to a rotation, a sender's key was not looked at | To allow for a key that changes under a packet, the gate check tried all the keys that the sender could have held, and forgot the one that it was seen with. | That key must be one that the log gave the machine. |

For transfers, the other way was to hold each revocation until its stream flowed. That would have closed the loop, and let a slow
product slow its own load. A lead longer than the lock-out limit keeps the loop open, and costs four seconds a run.

What is still lenient is listed in [docs/lab.md](../docs/lab.md#what-a-pass-does-not-show). The last gap is narrowed and not
closed: the record has no event for a change of key. A rotated-out key is caught once its own machine holds the rotation, or if a later
payload shows that machine still on it, as the reply to a wrongly accepted one does.

## Shared work, and the lab's machines

No shared verdict was found. Each agent has its own `Verifier`, which keeps tables for signers' keys and no results. The
package-level pools recycle empty buffers. Roster pages are pooled only above 40,000 machines on a host.

The turns in `worker/crowding.go` skip no work and stop no clock. But they are a better scheduler than a crowded host would
have, and they hold timers back, so the agent's timeouts fire less under overload. That, the lab's own call to start a contact,
and the tuned collector were missing from the table of differences, and are in it now. This was read, not measured.

## Four tests that had been changed

| Test | Verdict |
|---|---|
| A signer that the quorum needs fails at every step | Stricter for the victim, but it had lost the wait for the other signers and for empty queues. It now has both. |
| The gate's allowance for a rotation | The middle key was needed. The old version and the new both had the fourth gap above. |
| Routine updates share blocks | Its load was scaled with the pace, from 200 ms to 25 ms, so it promises less than it did, as the product does. It still fails if routine updates do not wait (77 blocks for a limit of 12), and if revocations do. |
| The simulation's cut-off machines | Weaker: they sent traffic while they evened out their heads, after one seed in 1,000 had shown that idle ones may not. The product was mended later, and the first check is back. |

## Random schedules

The generator keeps signers that are wiped, rolled back or stolen to three of twelve over a whole schedule, and kills any number.
It keeps lies apart from each other, and a split view apart from faults on servers. Otherwise a lie may go untold, which fails a
run without saying anything about the product. Those overlaps are left to the simulation.

| Seeds | Machines | Side by side | Commit | Result |
|---|---|---|---|---|
| 1000-1047 | 100 | 16, while a full-size run had the host | before the fixes above | 27 passed. The rest were starved, some for a minute, or hit the first fault below. Not all of their records were read. |
| 2000-2049 | 100 | 25 | 5276ed6 | All passed. |
| 2050-2124 | 100 | 38 | 4a194fb | 40 broke P6, with a median exchange of 0.2 to 6 s. None broke P1 to P5. |
| 2050-2124 | 100 | 19 | 9dd016a | 74 passed. Seed 2113 broke no promise, but told no lie. |
| 2113, 2125-2199 | 100 | 20 | b1aeb7f | All passed. |
| 9001 | 40,000 | 1 | 4a194fb | Passed. |
| 9002, 9003 | 40,000 | 1 | 9dd016a | Passed. |
| 9004, 9005 | 40,000 | 1 | b1aeb7f | Passed. |
| 4093367-4093566 | 100 | 19, beside a soak | 068465c | All passed. |
| 539849529-539849728 | 100 | 19, beside a soak | 5a74fef | 198 passed. See below. |
| 120029063-120029067 | 40,000 | 1, beside a soak | 5a74fef | All passed. |

The guess that 38 small runs would fit on 32 cores was wrong. Each costs about 20 CPU-seconds, most of it in its 12 s of load.
The same schedules were run again at half the crowding to tell overload from a fault, and all kept P6.

They found two faults, both in the lab. A replica could not be rolled back to a moment when its disk was wiped, because an empty
store left no copy. And a lie to ten machines reached nobody, because they were part of a depot and all listened to a neighbour.
The checker rightly failed that run, and a random lie now covers a whole depot. A third came from an overloaded full-size run: a
removal that was sealed between two attempts never got its receipt. It is fixed, but has no test, since it needs a race.

Three of the overloaded runs failed only at one machine, which was rotating again and again. Each rotation restarts that
machine's contacts and handshakes. With round trips of 200 to 300 ms, a machine that rotated 2.5 times a second broke P6 in 7
exchanges. A new key now rests while contacts use it ([contact.md](contact.md)). With that fix, the lab's rotations that waited
together were made to share a key, which has been undone (below).

Seed 539849534 isolated all three replicas for the whole of a lie, so none was told. The generator no longer draws that. Of the last 205
schedules it changes only this one, which then passed.

Seed 539849590 reported P6 broken by one refused exchange. The thief knocked at machine 99 33 ms after the removal's receipt, with a notice.
A liar had kept that machine at height 511, and the removal was at 517. It refused machine 5 as "revoked by a notice", had the removal
0.13 s later, and the exchange worked 1.6 s after the refusal. The record does not name the notice's victim, so that it was machine 5 is
inferred. At that head the key was trusted and within its budget, so the refusal was right. The checker could excuse it, or the thief could wait
for its target, but either would ease a check after it failed. Both are as they were, and the product was changed ([notices.md](notices.md#a-void-notice-refused-a-member)).

## A second reading

| Change made after a failure | Verdict |
|---|---|
| No random lie is isolated throughout | As strict. No check changed, and such a schedule does to the product only what the isolation alone does, which is still drawn. A lie that nobody hears still fails the run, and that now has a spoiled record. |
| Rotations that wait together share a key | Weaker. The slower the product, the fewer updates it was asked for, in the very case that had failed. Counting them failed nothing. Each has its own key again, and a shared one fails the run. |

Sharing had hidden a limit. With 100 machines, round trips of 200 to 300 ms, 6 rotations a second and a `rotation_skew` of 1.5 (seed 11),
one machine is asked for 40 keys in 12 s. It had made 17 a minute later, so the run fails for 23 unsaved rotations, with P1 to P6 kept.
The key's rest is the likely cause. At 1.5 rotations a second the run passes, as did `everything.json` and 36 new random schedules.

Three more gaps were closed. Five records of 40,000 machines that had passed before still do.

| Gap | Now |
|---|---|
| A transfer with a lagging end was never required to flow. P6 judged it only if the revocation came over 5 s after the boot. | Catching up excuses nothing, and the transfer must flow. |
| Markers, bursts and rotations that may fail counted towards the load, so they could hide a dropped part of it. An event that struck too few depots or machines passed. | Only the load counts, and events must reach their size. |
| Nothing was required of the two sides of a conflict. | Both need an answer. One revocation must win, and one admission at most. |

A revocation at time 0 leaves a machine that boots at time 0 no chance of a transfer, so some allowance must stay. It is 1.5 s from the
boot or from the end of an outage, which is this check's own number. With the 5 s of P6, the revocation at 4 s in `cold-storm.json`
would stay unjudged. Delaying early revocations would need no allowance, but would take them out of the storm that they are there to meet.

## The soak

The worker's heap goal rose for 20 minutes, ever more slowly, which looked like a leak. A profile of a faster run had 62% of
the heap in the queues of WireGuard peers, far more than were live. But 89% of all such queues had been freed. WireGuard frees them
from finalizers, so each collection counts the last cycle's removed peers as live, and the lab's collector then sets its goal at
five times that. `TestRemovedPeersLeaveNoMemoryBehind` shows that they do go. That this accounts for all of the rise is reasoned, not measured.

The soak's first verdict was a failure. The rule then compared medians, and one signer's heap goal went from 6.4 to 8.0 MB. Its
samples flip between those two values from the first minute, and its lowest were 6.1 and 6.3 MB, like the other signers'. So the
rule was changed to the lower quartile, with the same 20%, and the same samples were judged again. The rule was changed after
seeing the data, and the soak was not repeated. The servers' resident memory passes the rule but has not levelled off. The store's
caches are the likely cause, and that is not proved.

Twenty percent would have passed a leak of a megabyte a minute, so the rule is now 5%, which is stricter than both earlier ones but for
counts under ten. The store's memory has been bounded since, and [lab.md](../docs/lab.md) has a soak that was run under this rule.

A first soak was abandoned after five minutes, because a full-size run on the same host had stalled it for up to 8 s at a time.
