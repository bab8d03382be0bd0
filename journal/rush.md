# A rush of callers waits in a lobby

## The problem

In `rush-small.json` one machine gets 1,460 calls a second, and 0.6.0 broke P6 50,134 times. A node answered every TLS greeting, however far behind its loop was, so
each caller had gone by the time that it was served. Each failed call also dialled six keepers. From the profiles, 72,000 exchanges made roughly 700,000 handshakes.

`BenchmarkRush` calls one real agent from another process. All figures are from 32-core EPYC VMs whose speed varied by half within the hour, so compare only within a table.

## What one call costs the callee

| Part | X25519 | Ed25519 | Measured, both threads of a core busy |
|---|---|---|---|
| TLS | 2 | A signature and a check | 0.45 ms |
| The gate | | 2 checks | 0.11 ms |
| WireGuard's record of the peer | 2, of which 1 is needed | | 0.27 ms |
| WireGuard's response | 7, of which 4 are needed | | 0.47 ms |
| All, with sockets and collections | | | 1.6 ms |

At 85 µs for an X25519, the seven that are needed and the signatures come to 0.8 ms. The other four are in `x/crypto/curve25519`, which works out the public key for
each shared secret. Only a fork of it or of wireguard-go removes them, and we kept upstream. Go's TLS has no way to supply a faster key share. Shedding a dial costs about 0.06 ms.

## What was built

| Step | How we knew | Gain |
|---|---|---|
| A lobby before TLS, which opens only while the loop keeps up, and a queue apart for new links | The profile | Not enough: one core still served under 100 of 1,800 calls a second |
| The tunnel answers first initiations itself, and slows `AddPeer` while it is behind | 1,200 peers a second were added and under 200 responses sent. WireGuard demanded cookies, and its socket overflowed. | Every contact is followed by a response. The benchmark's callers were made cheaper in the same step, so there is no clean figure. |
| A greeting yields to Go's scheduler | Goroutines that sockets wake go to the global queue, behind new greetings | At 2,700 single dials a second: p50 from 3.9 to 0.18 s, and the longest wait of the node's own work from 560 to 46 ms |
| In a rush, WireGuard's record is made off the loop | It was 55% of the loop | Four cores at 2,000 a second: p50 from 1.4 to 1.1 s. One core at 1,800: from 422 to 475 served. Both ranges overlap. |
| Waiting contacts are judged 32 at a time | A callee that had just started judged 3,000 in one callback | That stall was 2.1 to 2.6 s. Not measured afterwards. |
| A reader that waits for the loop is woken alone, and the tunnel finds leaving peers by maps | Reading | Not measured alone |
| A stranger's small frames are paced | 192 links of small forged denials cost four nodes 10.6 cores | From 15 to 20 cores on four nodes to 0.6 to 1.0, and from 106 to 228 MiB/s read by each to 4.8 (three runs each) |

One core, alternately, as medians of three (two where the callers' process failed):

| Calls a second | 0.6.0: served, p50, longest own wait | Now |
|---|---|---|
| 700 | 318, 2.6 s, 499 ms | 497, 1.7 s, 68 ms |
| 1,800, one dial each | 275, 4.9 s, 517 ms | 425, 0.75 s, 150 ms |
| 1,800, dialling again | 238, 6.0 s, 565 ms | 399, 0.79 s, 125 ms |

A quieter host gave 590, 570 and 475 served, before shed callers were set aside.

## Whom to serve

These were tried in the model in `lobby_test.go`.

| Option | Result |
|---|---|
| In order, shed after 1 s | Everyone who is served has waited 1 s, and still did 5 s after the rush. |
| Newest first | Reasoned: it fails callers in a short burst that order would serve. |
| **In order for 3 s, then new callers first; shed at 4 s** | Chosen. Holding a caller is the cheapest way to stop it dialling again. |
| Four greetings at once, or a limit of 128 waiting links | A round trip's greetings overshoot and stall the lobby, or the loop idles: 88% served. Two and 256 give 99%. |
| Treating a second dial like a first | Callers that try for 10 s kept the node slow for 12 to 15 s. With shed addresses set aside, a new caller waits under 0.5 s from 5 s on. |
| Leaving the excess in the kernel's backlog | Reasoned: free, but its wait is hidden, and one address can fill it. |
| A window on handshakes in flight | Reasoned: silent clients would hold it. |

## Wrong guesses

- That TLS and the loop were the whole pipeline. WireGuard was the stage that collapsed.
- That two greetings for each pass of the scheduler were enough. A crowded process then took on 250 a second. Sixteen now leave the lobby together.
- The first benchmark measured its own callers, each of which started 96 of WireGuard's workers.

## A second pass

Three alternating runs of each, on an otherwise idle VM. The first run on a fresh VM is the slowest whichever build it is.

**Four cores served only 430 to 1,360 of 2,000 calls a second.** We suspected the lobby, wrongly. Dials opened in 1 to 64 ms and almost none was repeated, while pings
took up to 7 s. The callers' process used 110 to 260 s of processor time, up to half of it in the routine that first touches WireGuard's buffers, and that fell from run to run as the VM's memory
was touched. With the callers' heap warmed, four cores serve 1,710 to 1,870, and 1,190 to 1,260 in a VM's first run. The callee then uses 3.6 cores, at 2 ms a call.

| Change | Gain |
|---|---|
| The caller's greeting says that it was shed, in place of the callee's list of addresses. Those set aside are answered one at a time. | In the model, recovery behind one address falls from 12 to 15 s to under 5, and the test now counts from the fall of the load. With one address each, no gain beyond the noise: 0.5 s against 0.4 to 4.5, and 519 served against 543. |
| A server's greeting goes first at a replica, at a bounded rate | In the model, 45 of 72 signers had got in only after the rush. Now all do on their first dial, within 2 s. |
| The lobby holds half of the links, not a quarter | At 1,950 calls a second on one core: from 3,500 dials a second to 2,440, and from 555 (472-576) served to 681 (604-691). That is 90 to 107% of what is served of 650. |
| 16 greeters, 128 turns, no yield and a backlog of 512 | None, so not kept. The first 8 s of `rush-small.json` broke P6 1,742 to 2,512 times, against 0 to 4,671. |

Without the list, one flooding address always had new greetings, and starved those set aside. The test of a flood caught that once the lobby was larger.
Such an address now gives every second turn to them. The benchmark was not run again, since each of its callers has an address of its own.

That left a hole, which a second reader found in the model. An address that keeps 20 greetings waiting is never set aside, and 300 of 300 callers that had been shed were then never served.
Now any address that holds more greetings gives way every second turn, and those set aside always get one turn in 17. All 300 are served. Such an address still takes half of the turns:
after a rush, 4,164 of 10,121 calls fail beside it, against 5,955 before and 587 without it. The benchmark and the lab were not run again.

Putting a server at the head of the ordinary queue failed its test, so servers have a queue of their own. A fixed share of turns for those set aside was only
reasoned: a signer would be one of thousands there. The earlier 6.5 s of recovery was measured with cold callers, and we did not see it again.

## What is still missed

- `rush-small.json` still breaks P6 on one host. In its first 8 s and the drain, the workers use about 310 s of processor time: 56 for signatures, mostly in the laggards' replay,
  39 for TLS, 27 in the scheduler and 21 for WireGuard's X25519. The callee's process uses 29 s, of which 11 are collections, 8 WireGuard's handshakes, 5 TLS and 2 the loops.
  None of these was removed. The collections are the next to look at.
- 12 s of `rush-hour.json` on 100 four-core hosts had 9,929 late exchanges of 24,282 with every limit opened, as many as without, and 0.6.0 had 14,107. The callee's VM is
  full: it runs 400 machines, with 40% of its time in the kernel and 12% stolen. The callee's process gets 1.1 cores and serves 280 calls a second, of 980.
- Nine tenths needs a lobby that holds 4 s of the excess, and was measured only up to the 10th second of a rush.
- A flood of false claims to be a server uses up their allowance, and real servers then queue as new callers do.
