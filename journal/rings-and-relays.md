# One ring for a call, and a relay on all its cores

## The problem

Rings were 53% of a large depot's downlink [at the peak](where-the-time-goes.md#the-commit-or-the-hosts). A throwaway build of 6db8ebbc logged each ring that a relay sent.
It ran on a shared host from which other tenants took 23 to 62% of the time, so the counts show causes and the times show nothing.

| Run | Frames for each Call | Bytes for each Call |
|---|---|---|
| `firm-rules-fifth`, under its load | 3.7 to 7.7 | 2,578 to 5,388 |
| The same, in the burst of 2,400 calls after settling | 12.7 to 23.2 | 9,115 to 14,850 |
| 1,000 machines on four cores, with a burst of 800 calls | 61 | 38,701 |

So the guess was right. Each copy of a Call went to both roots, and to all eight doors one round trip later. A slow callee drew a copy through every relay. Five sixths of each frame were padding.
The count also showed that one relay of the six took 39% of all requests, since every call to the data centre began there.

## Rings

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a ring enter? | At one door, signed, so that it passes a broken tree too. A callee that has a link of its own is rung there, unsigned. | One root first and one door later saves a signature, but makes two frames for each copy of a slow call. |
| How is a dead door told from a slow callee? | The door acknowledges each ring. | A budget alone. Calls to dead machines would spend it in a power cut, which is just when the roots are dead. |
| What about a door that acknowledges and then drops? | An acknowledged ring is still repeated at all doors, twice a second for each depot and relay. A repeat that is answered at once is free. | Trusting the acknowledgement would let one door shut its depot. |
| How does the padding leave the ring? | It moves outside the encryption, and the relay cuts it off. | The callee could rebuild encrypted zeros from the key stream. That needs no second format, but agents of 0.9.1 need the whole Call either way. |

In the simulation, a calm call is one frame of under 200 bytes, against two of 675. Forty callers of dead machines cause 3.1 frames for each request, most of them from the first burst of repeats, against 10.
Both changes wait for `--end-old-agents`, apart from the budget for repeats.

## Late calls

**The late exchanges after `firm-rules-fifth`'s load are a rush.** The lab then has 2,402 machines call within 1.2 s, which is five times the scenario's rate. On the starved host 2,274 of them were late, and the rush fed itself:
rings for each call tripled, and relays turned away 4,600 links within 20 s. Three causes were found and mended. None was measured alone in the lab.

| Cause | Change |
|---|---|
| One relay took all calls to the data centre. | Each caller begins with a relay that its slot picks. Its third copy goes through two, so the depot's first three relays are asked as early as before. |
| Rings multiplied with slowness. | As above. |
| A slow callee found several rings waiting, took them for answers that UDP had lost, and dialled the relays. So did one that a relay had advised to use a link, merely for being slow. | Rings within 50 ms count as one. A callee that has lately had UDP ignores the advice. With 100 ms, two ends without UDP took 30.5 round trips, against their limit of 28. |

`firm-rules-fifth` was not run again. `firm-peak-fifth` ran once on a quiet VM, with other changes too, and **still broke P6 in 49 of 49,255 checks,** against 104 to 278 before. One check of the record failed too, and was not read.
`enforced_ms` was 119 at the median, 483 at p99 and 1,494 at most. The late calls were due in the first 7 s, while a quarter of the fleet booted and caught up, or from 32 to 39 s, as 2,000 machines came back.
At those times the lab used up to 27 cores, and no line was full.

Frozen relays alone make no call late. With any two of six frozen and 90 ms between sites, a simulated first call took at most 0.85 s with UDP, 1.9 s with one end without, and 2.8 s with both.

## A relay on two cores

`bench/loads/relay MESHLOCK 39000 3000 9000` ran alternately on a quiet VM with 32 AMD EPYC cores. Every run is given.

| | 0.9.1 | Batched sends, a socket for each core, requests opened on both cores |
|---|---|---|
| Callers served a second, of 3,000 offered | 489; 376; 404 | 2,765; 2,968; 2,994 |
| Of 9,000 offered | 440; 333; 331 | 929; 1,074; 1,513 |
| Packets of 1,232 bytes a second | 49,140; 49,236; 51,584 | 98,158; 91,646; 107,089 |

**So the relay still collapsed at three times its load.** It opened 2,800 requests a second, and most of them served nobody. Three changes followed:

- Callees' answers had shared the queue between the sockets and the loop with the rush of calls. They now have their own.
- Every copy of a Call drew a receipt. A caller that has had one now says so in the clear.
- A batch is gathered by receiver, so what many callers send to one server leaves as one train. That gains nothing in the other direction.

A profile of forwarding has 80% of its time in the kernel, so only fewer crossings can gain much.

With all three, in one run, the relay served 2,978 a second of 3,000 offered, and 2,865 of 9,000. `relay-collapses-in-a-rush` passed, at 2,000 in every second. The three were not measured apart.

**The aim of 250,000 packets a second is not shown, and gathering has no good figure.** That run delivered packets on five cores, to spare the relay waking idle ones. The flood filled those five,
so both versions waited at 0.14 cores: 0.9.1 forwarded 3,070 and the new relay 8,852. That change to the load was undone. In one run each on four crowded cores, the new relay forwarded 42,717 of 65,613, and 0.9.1 all of 60,262.

**That loss was the load's error.** In its first 20 s a callee answers a packet of an unknown session with a small recall. The load counted those as offered, and counted what was forwarded in bytes.
Counters in the relay showed that it sent on all that it read. The load now waits for the recalls to end. In three floods of 2 s from 1,000 callers, on five crowded cores, the relay then passed over 99% of 173,000 to 204,000 packets, and its sockets dropped none.
0.9.1, whose callees send no recalls, passed 47 to 56% of 165,000 to 188,000. So the gathering stays. The packets a second in the table may include some recalls' bytes.

**A socket for each core broke an order that nobody had promised.** A relay sends its own requests to its public address and by loopback. The first copy had always won, and now either did.
A ring that named the loopback address left the pair relayed, in three of four runs on a busy host. The relay now names its public address for its own requests.
