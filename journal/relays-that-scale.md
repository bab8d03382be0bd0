# Relays that scale

## The problem

`firm-shift` had never passed. Every root linked to every relay, so another relay took no link off the rest. A slow relay [lost its links](bugs/bug-slow-relay-is-taken-for-dead.md), and one that stood still during an overload answered nobody for 10 s.

**The roofline moved.** The review counted processor time on the loop, and found a fifth of a relay. On separate hosts a packet costs about 25 µs with the kernel and the virtual network. Denials to 5,000 handhelds' links are 16,000 packets a second with their acknowledgements, which is 0.4 cores before any call. So what counts at a relay is packets.

## More relays

| Option | Verdict |
|---|---|
| Callers use only a depot's first relays | It breaks RE5 for a site that reaches one relay, and puts a busy server's traffic on three. Callers of 0.10.0 would still pick any. |
| Relays pass rings on by datagram | No new links, but no acknowledgements either, and a signature to check. Not built. |
| **Chosen:** roots link to six, and any other relay passes the ring to one of the depot's first three | Callers and formats are unchanged, and up to six relays no ring is passed on. Relays link to each other. |

The first version assumed that relays reach each other and are upgraded first, and [broke RE5](bugs/bug-switchboard-3-seventh-relay-rings-nobody.md) where they were not. Now a depot's first relays say whose rings reach them, and a root links to the rest itself. That also replaced a chain along which a ring sought a door.

These are the largest counts in a simulation of 40 depots of four machines, with one call into each. A relay's links are those to the depots.

| Relays | A relay's links | Its frames | A machine's links outside its depot |
|---|---|---|---|
| 6 | 110 | 442 | 8 |
| 18 | 58 | 276 | 8 |
| 64 | 26 | 132 | 8 |

A relay also has two links to each other relay, so 64 relays pay only above about 26 depots. A caller that reaches only the last of 18 relays took 11 s to find it.
The profile of this test showed that ranking the relays read the roster in each comparison, on every pass of every handheld. Mending that took a test with 18 relays from 17 s to 5 s.

## Fewer packets and walks

None of these was measured alone at full size.

- **Repeats of rings.** On a starved host a call took seven rings, since every door seemed silent. A door that owes an acknowledgement now gets no repeat, and a relay makes 20 repeats a second at several doors.
- **Marks.** A relay sent 3,000 a second and got 2,500. A root's links to its fourth to sixth relays are now quiet. A handheld took each late block for an urgent one, and told its spares: 18 marks in 32 s in the simulation, and now 2.
- **The index of doors** took 8% of the loop, and no longer holds mobile machines. Finding a door's old link took 2%.
- **Signing rings** was a guess that the profile did not bear out: sending rings took 2% of the loop, signatures included.
- **Spares that hold a denial back** until the followed relay is known to have failed would save nearly half of those packets. It needs word between relays, and was not built.

## A stall during an overload

The script gives three relays 2 to 4% of a core, offers three times the 5 calls a second that fit, and may stop them for 8 s. The host was crowded, and the share differs between runs, so single runs say little. The figures are calls a second within 5 s, in the rush and after it. Both must be 4.5.

| Build, each with those above | With the stall | Without |
|---|---|---|
| At the start | 3.4, 4.8 | |
| Links kept, batches sized anew, requests aged from their arrival | 0.0, 0.1; 0.0, 3.3 | |
| The loop takes all waiting requests at once | 0.1, 4.4 | |
| Requests aged by the kernel's stamp | 0.0, 3.4 | |
| Datagrams of over 2 s dropped, and no handshake for a dialler that has gone | 0.4, 3.9 | 11.2, 5.0; **0.1, 0.7** |
| Not kept: no repeat above 0.1 s of waiting, and no call above 0.3 s | 2.0, 3.7 | |
| Not kept: a rate that is cut and raised each second | 5.2, 4.0; 0.9, 4.6; 0.4, 4.6 | 8.1, 1.1; 10.4, 5.0 |
| Above 0.2 s of waiting, one call in each such wait | 4.5, 4.8 | 6.8, 5.0; 5.4, 5.0; 7.5, **4.4** |
| The same, with fewer repeats | **3.5**, 4.6; 5.3, 5.0 | 9.9, 4.7; **4.1**, 4.8; **3.1**, 4.8; 7.6, **2.1** |
| **Kept:** one call in two such waits | 6.8, 5.0 | **2.9, 4.3**; 6.3, **4.4**; 5.1, 4.7 |

So the collapse to nothing has gone, and **the script still fails in about half of its runs on a crowded host.** The last two builds cannot be told apart.

- **The first guess was the standing links.** They were under a fifth of the connections after the thaw, and callers' links for lack of UDP were more.
- **A true age made things worse** while requests still stood in the loop's queue: all were too old by their turn, and newest first behind a queue is no use.
- **Opening is a small part of a call.** A relay began 36 calls a second where 9 fit, and the wait grew in its socket, where the loop could not see it. That also happened without a stall, in one run of two.
- **The rate oscillated,** and in a model of the queue it reached waits of 26 s. The hard limits starved callers that had been passed over.

**What is left.** After the thaw the relays still answer nobody for about 8 s. They have 8 ms of processor time a second each, and find about 100 to 240 connections and 5,000 to 9,000 datagrams, because sockets' buffers do not shrink with the processor. By arithmetic the same backlog takes a whole core about 0.2 s. That was not measured.

## Not mended

- **A machine that is alone behind a NAT that changes its line** (roam-10, Q88) cannot be told from an idle handheld that has never moved, which is promised 20 s of silence. Nothing can reach either until it sends.
- A depot's only way out (Q70), a relay that has lost its heads and its ports (Q71), and calls past six frozen doors (Q92) were not worked on.
- A call to a handheld that begins at its depot's fourth to sixth relay waits for the caller's second relay.
