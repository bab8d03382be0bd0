# The late calls of the peak, one by one

## The problem

Every run of `firm-peak-fifth` broke P6, with 12 to 26 late calls on a quiet host. The record says when a contact ended, and not what it waited for.

## Method

**In the lab,** a temporary patch logged each step of each call, at both ends and at the relays. Five runs of the first 48 s of `firm-peak-fifth` on 32 cores gave the timelines of 50 slow calls.
Those runs had 62 to 877 late calls, so the logging or the host made them much worse than usual. They show causes, and not their shares.

**In the simulation,** about 600 agents in ten depots and six relays played the same events, with 2,850 first calls for each seed. Two depots had no UDP. The harness was temporary too.

- With processors of their own, 24 seeds had one late call, into a depot that had lost all eight doors. The p99 was about 0.9 s.
- A *crowded* variant copied the lab's turns. For 6 and 8 s after the two waves of boots, a machine's posted work waited about 2.5 s, or 0.6 s if traffic waited for it. Its timers waited behind that, and each packet took 40 ms more.
  That gave the same kinds of timeline as the lab.

So the protocol has slack while machines have processor time. What broke P6 was the way in which it multiplied a machine's slowness.

## What the calls waited for

| Cause | Cost | What was done |
|---|---|---|
| A callee that had used its 2 ms turn served no Call or Confirm until its posted work was done. Turns add up over idle time, so every few callers met that. | 2 to 4 s. Confirms were handled at the instant of the callee's next head. | A datagram ends the wait after 50 ms. |
| The lab made the outgoing packets of a machine without UDP wait for a turn at verifying. A real host queues them with its frames. | Up to 4 s after the contact | The lab was mended. **That is no gain of the product.** |
| A machine that had just started, and had no parent yet, sent its peer to a link. A link through a relay took 2 s or more to open, and then waited for the same survey. | 2 to 3 s | It waits while its survey is under way. |
| The survey needs the spare's answer, and the spare was dialled by a timer, after the parent had answered. | The survey's whole 2 s | Traffic that waits has it dialled at once. |
| A caller stopped calling a callee that was behind, once it had dialled a link. | The link's 2 s | It goes on calling. |
| A callee that was rung twice said twice that it was behind, which closed the bridge before its Answer. | The same | A bridge bears eight such words. |
| A callee remembered only its last six rings, and ignored a Confirm through an earlier relay. | A second handshake, 1.7 s | It remembers one for each relay. |
| A new checkpoint between an Answer and its Confirm made the callee refuse, for want of the newest page. | A link | The wait for that page ends with the Answer. |
| A caller with late timers took the relays for dead after 3 s and two copies. Its direct link gave it no path without UDP. | 2 s or more | A link to a relay must first have had 1.5 s. |

Each change of the product has a simulated test that fails without it.

## What each change gains

These are calls of the crowded simulation. Each row adds to the one above it. Any change shifts the random draws, so a difference of under a fifth means little.

| Three seeds, 8,500 calls | Over 3 s | Over 5 s |
|---|---|---|
| Before, with the lab's fault mended | 276 | 23 |
| The callee's wait ends | 153 | 14 |
| One ring for each relay | 157 | 21 |
| The bridge stays | 157 | 12 |

| Six seeds, 17,000 calls, on a later commit with those three | Over 3 s | Over 5 s | Links dialled |
|---|---|---|---|
| Before | 163 | 13 | 456 |
| Copies for a callee that is behind | 142 | 8 | 372 |
| Waiting for a survey | 141 | 3 | 340 |
| No refusal for a checkpoint | 111 | 12 | 331 |
| The spare at once, and the relay's link first | 148 | 3 | 321 |

Only the callee's wait stands out from the noise by itself. All together were then run on new seeds:

| | Over 3 s | Over 5 s | Links dialled |
|---|---|---|---|
| The peak, six seeds: without, and with | 418, 106 | 34, 2 | 515, 252 |
| Four depots return from a cut, three seeds: without, and with | 163, 87 | 7, 2 | 1,400; 1,355 |

The mended lab alone took the first three seeds from about 75 late calls to 23. The 75 is half of the count for six seeds.

## In the lab

**P6 still breaks in every run of the peak.** The first 48 s of `firm-peak-fifth` ran alternately on a quiet host of 32 cores, with dd0fe9ac and with that commit less these changes. Both had the mended lab.

| | Late, of about 27,960 | `exchange_ms`, p99 | `first_exchange_ms`, max | Wait for the hardware, s |
|---|---|---|---|---|
| Without | 156, 83, 18 | 4,510; 3,633; 2,863 | 8,446; 11,846; 32,522 | 17, 8, 1 |
| With | 17, 23, 15 | 2,785; 2,949; 2,429 | 6,894; 16,319; 25,592 | 2, 4, 2 |

The ranges overlap, and the two bad runs also waited longest for the hardware. So the lab does not prove a gain. Four runs, two of each, lacked a sample or two of the record.
Of the 30 late calls that the checker named with the changes, 29 were due in the first 3.6 s, while the lagging machines boot. The slowest first exchanges were not traced.

`depots-reconnect-small` ran twice with each, on six cores of a busy host. It had 32 and 0 late calls of 7,654 without the changes, and 0 and 1 with them. The full scenario was not run.

## Tried, and left out

- **Reviewing waiting calls at once when the survey ends,** and not in posted work: 96 calls over 3 s, against 87.
- **Having the repair loop dial both parents together** while traffic waits. It had 103 calls over 3 s where the present form had 148 and, on other seeds, 106. It needs a flag in `keep`, and a pass of the loop from inside the gate.

## What is left

- **A lab machine boots late.** At full size the lagging machines started up to 3.5 s after time 0, and a call's clock runs meanwhile.
- **A depot that returns still uses links.** Its heads are overdue, so its machines do not expect their parents to bring a page, although they do. A caller without UDP that has yet to find that out then makes a direct link, which leaves it no path for 1.5 s.
- A starved caller sends its copies late, and the first may go to a frozen relay.
