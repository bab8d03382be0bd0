# A busy server's rotation and restart

## The problem

A new node key removed every peer. A server with 20,000 callers then needed 20,000 contacts at once, and the last caller waited about 20 s. That came weekly.
The target is a pause of 1 s, with P1 exact: a peer passes no payload under a key that its own head does not show. Heads reach peers up to 5 s apart, and before or after the server's own.

No speed-up can do that. A contact's arithmetic takes at least 570 µs, so 20,000 take 2.9 s on four cores. A bare WireGuard handshake is about half of that. The work has to be done before the switch.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Keep the session, and have the peer prove its new key inside it | Payload would pass under secrets that came from the old key. WireGuard also needs the static key for its next handshake, two minutes later. |
| Keep the old key's sessions, and let each peer make a contact when its head changes | This is what callers of 0.9.1 get: row 3 below. Heads spread the rush over 5 s only. |
| The same, with a bare handshake in place of the contact | Any urgent block sends all heads within 100 ms, and 20,000 handshakes take seconds. |
| Offer the key in a contact's note | Pairs that met on a link have no channel for notes. A ping inside the tunnel takes every path, and 0.9.1 only echoes it. |
| **Two WireGuard devices on one socket, and a standby session at each peer** | Chosen. `tunnel/overlap.go` has the steps. |

## Why P1 holds

A standby has no allowed address, so WireGuard drops any packet in it. Only the gate's `AddPeer` gives it one, after the full verdict on the credential that the offered claim makes. The offer itself is trusted for nothing.
The server needs no rule of its own, since P1 is about the other end's key. It sends under whichever key the peer last moved to.

| Case | What happens |
|---|---|
| The peer is ahead, or behind | The server answers under both keys. Its own head decides only which key new contacts get. |
| Either end is revoked | The removal covers both devices, and the standby. Its teardown is in the background, like any other. |
| The server crashes | Nothing new is stored. The key is durable before the first offer, and the sessions are lost as at any crash. |
| A clone wins the slot | The offered claim fails the gate, and the peer is removed as before. |
| A member offers another machine's key | It is refused if a peer has it, and dropped when one is added with it. |
| The pair is relayed | The relay used to close a bridge when an end rotated. It now follows the rotation. A circuit of 0.9.1's kind still closes. |
| Access rules | Flows belong to the mesh address, so they stay. |
| Two busy machines rotate at once | A machine in its own overlap takes no offer, and that pair makes a contact. |

A machine with fewer than 16 peers does as before, since a second device costs more than its contacts.

## Figures

`bench/loads/rotation-drops-every-caller` and `hold`, with 20,000 callers and four cores for the server. Three runs of each release, in turn, on an EPYC VM that ran the four loads side by side.
The callers are light programs that model an agent's part, and get the new head by a timer.

| Longest wait for a reply, s | 0.9.1 | Now |
|---|---|---|
| Rotation, heads over 5 s | 23.2, 20.3, 22.0 | 0.51, 0.52, 0.23 |
| Rotation, all heads at once | 22.8, 22.6, 23.8 | 0.74, 0.93, 0.91 |
| Rotation, callers of 0.9.1 | 22.6, 22.7, 19.8 | 15.7, 21.7, 12.6 |
| Restart | 24.5, 22.6, 21.9 | 18.4, 17.8, 22.8 |

`rotate` takes 12 s for 0.7, and memory peaks at 1,220 MiB from 750. With callers of 0.9.1 it took 22 s and 1,530 MiB, because each got two offers and kept two records. An echoed offer now ends both; that was not timed again.
With real agents behind NAT, with loss and access rules (`server-rotates`, on four cores of a busy host), the longest of 400 gaps was 856 and 931 ms in two runs.
A third run shared those cores with other tests, and broke P6 473 times, beginning before the first event. P1 held in all three.

## A command that timed out and then succeeded

The offers take 7.5 s for 15,000 peers, and over 30 s on a starved host. `rotate` then said "no answer in time", and the rotation went on.

| Option | |
|---|---|
| Submit the key after 20 s, whoever is prepared | The rest would make contacts, just when the server has no time for them. |
| A longer default timeout | Any figure is too short for some server, and a dead coordinator would be reported later. |
| Make `rotate` a workflow with progress | The old route must stay for agents of 0.9.1, so there would be two. |
| **The command asks each second whether peers are being prepared, and does not count that time** | Chosen. The tunnel ends that phase whether or not peers answer. |

With 6,000 callers and `--timeout 2s`, the command succeeded after 3.4 and 3.6 s.

## The restart: a miss

The target is 5 s. A caller took 1.5 s to notice a restart, and the server stood idle meanwhile. A *recall* (`tunnel/recall.go`) removes that wait and stores nothing.
It decides the gap at a small server: in the first lab run above, 100 callers were back within 856 ms. At 20,000 it can gain 1.5 s at most, since the rate of contacts decides, and that was 900 to 1,150 a second here.
The table's restart row includes other work on that rate.

The recall was later timed alone, with 6,000 callers and two cores each for the server and the callers, at a host load of about 160. The two kinds of caller took turns.

| | Served in the first second | All served, in seconds from the stop |
|---|---|---|
| Callers that heed a recall | 186, 589 | 5.0, 4.9 |
| Callers that do not | 0, 0 | 5.8, 5.5 |

So starting and noticing take under 1 s, and the rest is the rate, which was 1,300 to 1,500 a second. **The target needs 5,000 a second,** or 0.8 ms a caller on four cores. That rate on two cores is about 1.4 ms.
Of the server's time, WireGuard's X25519 took 33%, the loop 22%, system calls 17% and "busy" 4%. Half of that X25519 is [a public key that the library derives needlessly](busy-server.md#where-the-time-goes), and no simple change was left.

With 20,000 callers on those same cores, two restarts took 53 and 73 s, with three contacts for each caller. The callers' own process stalled for seconds, which alone causes repeated contacts.
But the server used 1.9 of its two cores, so **a collapse of a server with two cores is not ruled out.** That needs a quiet host.

Two other ways were not built:

- **Saving session keys** would remove the handshakes. The library does not export them, and a restored counter must never be used twice.
- **Saving peers, and shaking hands unasked,** saves the contact but not the gate or WireGuard's five multiplications. That is about 0.8 ms each, or 4 s on four cores, by estimate. It cannot restore a relayed path.

## Wrong guesses

- The gate first let `AddPeer` replace the old key, after it had told its observer of the new one. In 2 of 9 small lab runs a payload passed under the old key in those few milliseconds, and the checker failed P1. The gate now ends the old key first.
- The first outside case counted Confirms, and the second Calls. Both passed on 0.9.1, which made these contacts on links. It now counts dials too.
- A later run showed no caller changing over, which looked like a regression. The loads took `OLD` as the switch for callers of 0.9.1, and the upgrade tests set that variable too. It is now `OLD_CALLERS`.
- The original script for this bug passes on any server that keeps the old key for a while, because its callers never change their heads. The one in `bench/loads` changes them, and allows 1 s.
