# A contact stays in datagrams

## The problem

Three contacts in ten fell back on TLS links: for silence, for a new key or a missing page, or for want of UDP. A link costs several times a contact, so a slow fleet made itself slower.
At full size `firm-peak` had 16,063 late calls. Profiles showed a second cause: the relays' single loops were full. Three quarters of that was cryptography, and each denial had a relay judge all its bridges again, for 70 ms.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a missing entry come from? | The end's own depot, which pulls the block at once. | A page in the contact. That is over 7 kB in fragments, and crosses the uplink once for each caller. |
| When does the callee wait? | Before its Answer. It holds the Call and says "behind". | After the Confirm. That would prove the caller first, but costs the key exchange and resets a session that may still work. |
| How does an end do without UDP? | Its own link to the relay, shared by all its calls. The relay treats the link as one more address. | A door's standing link. It saves the dial only for the contact, since the traffic needs the machine's own link anyway. |
| How is "no UDP" told from "slow"? | By counting unanswered copies. A relay says "ringing" or sends a receipt, and a callee counts its rings. | Elapsed time, which runs on while a machine is starved. |
| What does a relay check? | That the sealed roster holds the credential, and no denial names it. | Its signatures, which took 19 s of one loop's 70. A cache would mostly miss: a machine makes about one call through each relay in a run. |
| What does a full relay drop? | The oldest callers, unopened. A callee's Request shows part of its ticket, and goes first. | The newest requests of either kind. A call needs two to pass, so useful work would fall with the square. |

## What each change gained

At full size, on 28 hosts, one run each: `firm-peak` went from 16,063 late calls to 171 of 230,638, with a p99 of 1.9 s.

The parts were compared in `power-cut`, changed to 700 running machines in 100 depots, a tenth of them without UDP, 120 calls and 4 rotations a second, for 40 s. Its start fills the five cores.
The host was shared and busy, so **late calls vary widely between runs, and the dials are the steadier figure.** Each row but the first has the relays' changes, which were not measured alone.

| Tree | Late checks of about 5,300 | Calls, p99 in s | Contacts on links | Dials for each machine |
|---|---|---|---|---|
| Before, twice | 279; 296 | 8.5; 8.1 | | 14.4 |
| Only: silence opens no link | 58 | 4.5 | 899 | 9.4 |
| Only: one link without UDP | 13 | 3.1 | 868 | 9.5 |
| Only: an end that is behind waits | 1 | 2.1 | 142 | 5.3 |
| All, twice, the first with profiles | 16; 9 | 3.8; 2.5 | 88 in the second | 5.5; 5.2 |

So waiting for the depot gains most. The run with only that change was better than both runs with all three, which is within this host's noise.

In the NAT matrix, an end without UDP gets its first reply in 6.2 round trips once its link stands, and took 14 to 23 before. Its very first call takes 16.3, since 0.4 s go on finding out. One second call took 10.2, which was not traced.

## What was missed

- **A calm first contact is no cheaper.** With 500 machines and 2,000 calls, less a run with none, each call cost all parties 11.6 ms and 8.0 kB, against 12.0 ms and 8.0 kB. The aim was 2.5 ms and 3 kB. The time includes the lab's own work and the start of each WireGuard device.
  A Call's 560 bytes of padding travel in every ring. Moving them outside the encryption would save about 2.5 kB, by arithmetic, and needs a second format.
- **The contact on a link remains,** for refusals and for a pair with no other source, as well as for 0.9.1. Only the knocks that moved a circuit to UDP were deleted.
- So these packages went from 53 named durations to 54, and from 6,190 lines to 7,071. They gained no kind of message, and lost two kinds of datagram.

## Wrong guesses

- A link seemed harmless for a caller that waits for a reason, as `ping` does. But the lab and the proxies wait in the same way for every call, and `ping` has its own trials.
- Doubling the pause up to 2 s made calls late into a depot that had changed its line. A circuit had rung every second. The pause now stays at 0.8 s until the call is 3 s old.
- A callee without UDP was to use a link only for Answers. Its Declines were then lost, and its caller never learnt that it should dial.
- Links after silence had hidden three cases, which took 6 to 13 s without them: a callee whose UDP works only outwards, one without UDP that a single live relay rings, and one that drops Calls while the relays are down. The first two now get a ring that says to answer on a link.
- Waiting for a page until the deadline broke the rule that a contact waits a second for one, and then goes by the entry that it has.
- A call that no relay had answered by its deadline was taken to have none, and dialled directly first. It may only have got no copies. Beside relays of 0.9.1, a caller without UDP then took up to 5.7 s at a round trip of 50 ms. It now takes 2.5 s at most, since only 3 s of silence counts.
