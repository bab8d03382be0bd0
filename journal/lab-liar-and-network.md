# Lying and delaying without touching the shipped binary

## Where the liar stands

| Option | Verdict |
|---|---|
| A flag in the replica | The liar must never ship. |
| The real replica code with a wrapped `Env`, in the lab's binary | The first plan. It sees every link, but every scenario with a lie, `smoke` among them, would stop testing the shipped replicas. |
| Swap replicas for liars when the lie starts | A restart of the coordinator would hide in every lie's latency. |
| **A relay on each replica's address, which hands victims to an impostor with that replica's key** | Chosen. |

The impostor follows the real replica to know the truth, and passes requests on to it. So "goes on sealing" needs no code.

It cannot pose as a signer to the real replica, which is right: it holds only the coordinator's secrets. For a split view it takes
the signers' links to one replica that does not lead, and asks every other signer to prepare an empty rival as soon as a head
appears. With 6 votes each way, neither block has a quorum, and the honest leader needs a new round at every height. Asking four signers would
have left the leader its eight, and tested only the refusal. On 500 machines a 4 s split view got 122 rival votes, and no update
took over 310 ms.

A forgery that fails on its form tests nothing, and a passing run cannot show the difference. `TestC5NoLieMovesAMachine` therefore
requires that the victim's refusals include a bad signature, a wrong state hash and a missing quorum. Writing it showed a limit:
the liar can build a rival only on a head that it has held, so a victim that is behind the liar's first head sees a broken chain
and not a false seal.

Only machines that dial the coordinator hear the liar, which are the roots of the depots' trees and those that submit. The rest of a
depot is lied to by omission. Withholding from 300 of 500 machines for 3 s did not show in the latency at all.

## Delay in userspace

The test kernel has no netem, and one process stands in for many depots, so each machine's sockets are wrapped.

- **Sleeping in `Read`** is the cheapest way to delay, but bytes that arrive during the sleep then wait twice. Streams that cross a
  depot's edge are instead read ahead and stamped. That costs four goroutines a stream, so streams inside a depot, and all streams
  in a scenario with no `network` and no cut, are only counted.
- **One queue for each depot** would put a 1 MB catch-up in front of a revocation for 800 ms at 10 Mbit/s. Real flows share the link,
  so each stream books one chunk of at most 16 KB at a time.
- **A cut stalls** streams and dials. Resetting them would have told the product at once what it must find out by its own timeouts.
- **The source address** was meant to give a stream's depot. On several hosts, machines share an address, so a stream inside a
  depot starts with one byte that says so.

Not modelled: loss, reordering, TCP's slow start, and its back-off after a cut. A stream here resumes the moment that the cut heals,
where a real one would wait for its next retransmission. So recovery from a cut is somewhat optimistic for links that the product had not
already given up. These choices were reasoned; the tests check only that delays and the cap are not undercut.

That first byte caused a fault. `Accept` read it, and from another depot it comes only after the caller's delay, so a machine's
callers queued for up to 75 ms each. No test showed it; it was found by rereading the code after a WAN run with slow exchanges.
The byte is now read at the stream's first use. With 300 machines, 150 exchanges a second and a skew of 1.5, the exchanges' p99
went from 3.0 s to 1.4 s (one run each, on a busy host).
