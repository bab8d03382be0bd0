# What the lab's checker could not see

## P1 in `crash-in-mid-fill.json` was the checker's fault

A payload named the key that its sender had when it was queued. A tunnel holds packets for up to 5 s, and a machine that rotates
meanwhile sends them under its new key. The checker allowed for that by guessing which keys the sender could have used. The guess was wrong in
some runs, and in all the others it would have passed a rotated-out key that was really in use.

| Way to learn the session's key | Outcome |
|---|---|
| The key that the agent last gave the tunnel for that address | Not built. It takes the tunnel's word, and races with a replacement. |
| Ask WireGuard at each delivery | Not built. It needs the lock that a removal holds while it waits for that delivery. |
| A hook in the tunnel | Not built. It would be shipped code for the lab's sake. |
| Read the handshake on the lab's own sockets | Kept. Each message has a MAC under its addressee's key, and the session's number is still in front of the decrypted packet. |

To settle it, one build recorded both keys, on the agent of 0.6.0. Each record was checked twice: by the old checker with the queued keys, and
by the new one, which accepts only the session's. The host was shared, and overloaded in the last runs.

| Runs | Deliveries | Left under another key than they were queued with | P1 broken, old | P1 broken, new |
|---|---|---|---|---|
| The scenario, three seeds twice each | 378,893 | 54 | 0 | 0 |
| With 20 rotations and 200 exchanges a second, four seeds | 651,161 | 3,842 | 32, in two runs | 0 |

The one that was traced had waited 2.7 s in its sender's tunnel, and left under the sender's current key. The scenario as it stands did not repeat the
fault in those six runs, and the two long runs on separate hosts were not made again.

## Lagging machines held credentials without their heads

Once the machines with old credentials ran out, a lag went to those that had joined or rotated since. On the agent of 0.6.0, `cut-in-mid-fill.json`
broke P6 119 times that way, and 3 times once each head listed its machine's credential. One run each.

A history in which lagging machines never change would have kept every lag exact, but then no page of a running machine would differ. A state for each such
machine would take a snapshot for each of thousands. So eight evenly spaced states are kept for each lag, and a machine takes the first that lists it.

## Evidence

A record of every page at every machine would be gigabytes in `cold-storm.json`, by arithmetic. Only a slot that has a peer can pass a payload, so the worker keeps a height for each
page in memory, across a machine's lives, and records it for its peers' slots. In `crash-in-mid-fill.json` that was 652 lines from one of three workers.

Two allowances went with it. A payload could be judged by its receiver's *next* head, however late that came; now a peer that is let in early gets a proof of its own.
And a payload counted as under way from its queueing; now it does so only from its session's handshake.

An enforced head could fall to any height at any restart, because the lab restarted a newcomer abruptly to give it another token. Recording that as a power cut would
have excused the newcomer's first exchange. The lab now stops it once its disk has all that it enforces.

## Two events did less than they said

A crash at 1 s missed the lagging machines that a busy host had yet to boot: up to 39 of 900, which failed the run. It now waits for the boot.

In `thief-and-split-view.json` the rival block got one vote or none, on 0.6.0 too. The liar sent a prepare and a commit together, and a signer answers only a replica's newest request.
With the commit sent after the prepare's answer, eight runs had 55 to 69 votes.
