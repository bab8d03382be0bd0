# Why handhelds were late in the shift

## The problem

A mobile machine must enforce a revocation within 3 s. In `firm-shift` some took 25 to 45 s, a change of rules took 20 s at p99, and half of the late calls were to handhelds.
[An earlier entry](where-the-time-goes.md) said that 20 s of silence rules out a revocation in 3 s. That was wrong. There were three causes.

## Two frozen relays

One handheld in fifteen had both of its links at the two frozen relays, and noticed that only at its next pulse.

| Option | Verdict |
|---|---|
| Pulse more often | It ends the silences of 20 s. Not built. |
| Have signers or relays send datagrams | A carrier's NAT forgets the mapping during a silence. Not built. |
| A door's quiet link as the third | It brings no large denial and no head, and the relay would ring it for the whole depot. Not built. |
| **Chosen:** a third link of the same kind | It is pulsed with the others. Callers already try a depot's first three relays. |

With 360 machines, half of them handhelds, the shift's events took handhelds 13.1 s at most with two links, and 0.7 s with three. That is one run of each, on four busy cores.

**The third link first cost the relays too much.** With 40,000 machines each had 5,000 links, and calls between two NATs took 1.3 s at the median, against 0.7 s. Over half of a relay's messages were marks of routine heads, on the links of handhelds that had traffic.
So spares now rest at both ends, always. In the simulation, two spares of an awake machine carry 2 marks in 20 s in place of 42.
That alone made a call from a new key take 2.5 s while the followed relay was frozen. Traffic that waits for an entry therefore asks the spares, and the call takes 0.6 s as before.
The price is that an awake machine whose relay has frozen gets other routine blocks only at its next pulse, as a resting one does.

With three relays, `field/idle-handheld-cost` measured 7.6 MB a day over six minutes, with 92% of the time in silences of 20 s. The aim is 12 MB.

## The burst that came only with its block

The first guesses were the thawed relays, and tickets that a resting machine had not heard of. Neither was the cause that was found.
The record showed that one signer made the whole burst, which is more than its tickets allow, and so an order. An order counts only in its own epoch, and the change of rules had opened one 10 s earlier.
The burst's p99 of 9.5 s thus ended at the same moment as the rules' 19.5 s. The question was why a relay needed 20 s to bring its handhelds one urgent block.

The simulation had not shown it, since it needs a crowd and a busy log. With 200 resting machines and five blocks a second, these are the times until the last one enforces the order:

| Change | From the followed relay, ms | From a spare, ms |
|---|---|---|
| None | 520 | 4,430 |
| The first four below | 100 | 430 |
| Without whole frames. A relay sent a manifest of 48 blocks, each block cost a request, and the rest took a pull. | 480 | 1,110 |
| Without pushing to more than eight different heights | 180 | 430 |
| Without answering a mobile machine's pull at once. A source serves 64 pulls at a time. | 100 | 4,430 |
| Without a resting machine's knowing that no wave will come | 100 | 1,610 |

The 4.4 s had a cause of its own. A turn ends with the asker's next mark, but large blocks are replayed in slices, after that mark has left. So each such pull held its turn until a timeout of 3 s.
A second mark now follows the replay. That alone makes the 4,430 into 630, and halves the time in which 128 wired machines catch up from one parent.

Keeping more blocks at a relay that nobody follows gained nothing in this test, and was dropped.

## Depots whose first machines are handhelds

A machine tries its lower ranks one by one before it leaves the depot, and a busy one allows each dial up to 8 s more. A dial fails after 5 s, so the first candidate was due again before the last had been tried.
A trace showed a machine of rank 4 going round four handhelds for a minute. A parent that has already ignored one dial now holds up no other.
On a simulated host that is 90% busy, such a machine is a door after 25 to 37 s, in place of 54 s to over 2 minutes.

**Not mended:** on an idle host it still takes about 6 s after a start, and a head that has carried the depot meanwhile may give up its links outside for such parents. That cost one machine 5.6 and 6.9 s in two small runs.

## `firm-shift-fifth`

These runs end at 68 s, log each change of a machine's links, and came before the spares rested. The commits ran in turn on 32 cores. Times are p99 and maximum, in ms.

| Commit | Handhelds | Wired | Rules | Late calls | Taken by other tenants |
|---|---|---|---|---|---|
| Before | Not finished in 185 s | | | | |
| After | 9,822; 14,770 | 10,658; 14,844 | 22,151; 23,118 | 2,259 | 10% |
| Before | 5,337; 26,575 | 842; 7,619 | 15,114; 17,629 | 181 | 4% |
| After | It stopped after 23 s, in its set-up. The message was not kept. | | | | |
| Before | 9,175; 23,642 | 1,694; 10,166 | 19,251; 22,774 | 324 | 6% |
| After | 1,046; 2,837 | 1,414; 4,567 | 8,290; 12,730 | 223 | 4% |

One usable run is little. It met the 3 s, and **calls were still late,** about four fifths of them in the first 10 s, while a quarter of the fleet boots behind on the same cores.
The slow wired machines were not traced further than to the burst and to the mass boots, when their timers ran up to a second late.
