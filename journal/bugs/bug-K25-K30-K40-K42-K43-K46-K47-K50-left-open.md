# Paths and waits that stay open

**Found by** the list of known bugs, and the report retrial-3. Each has an expected failure. Only K42 had a fix tried.

## The node cannot tell two runs apart

**K50: starting signers wait for machines that are off.** With 32,000 off in 300 depots, the first seal took 26 s in one run, and under 5 s with none off.
In run A the signers were only restarted, and the machines are off. In run B all servers came back from images, and a machine behind NAT that holds a later
revocation has yet to dial in. The signers see the same silence, and sealing at once in B forks the log. So the wait stays.
The script is `servers/signers-start-among-absent-machines`. [One way to lose a poll's answer](bug-K50-report-is-lost-with-a-trial-link.md) is fixed.

**K25 and K58: a virtual machine's old socket reaches the next holder of an address.** [The entry for 3.23](bug-3.23-container-udp-reaches-the-next-holder.md) has the two runs, which look the same to the host.
K58 is the same bug: a container without a process cannot be listed either. The case `container-udp-reaches-next-holder unlisted` keeps it in view.
Never reusing an address without consent would avoid it, and was not built. That needs a new setting, and stops all joins when the range ends, which takes 4,194,302 admissions.

## A fix needs a new mechanism

**K42: both roots of a hidden depot freeze.** A call took 9 to 11 s in five of six simulated runs. Nobody outside can reach the other machines, and they cannot tell frozen roots
from a quiet network until a beat is missed. So P6's 5 s needs faster beats below the roots, which T5 forbids.
Half of a2454cdd's fix was tried: the third and fourth machines asked for a beat each second. Calls to the third then took under 5 s, but calls to the fifth and seventh still took 9 to 11 s,
since those still hung from the frozen roots. The other half has the new root dial the callee, on a new kind of link. The trial was undone.
A second trial worked. The third machine kept links to the relays, shouted denials, and told each callee by datagram to test its parents. In simulated depots of 8 and 130, calls then took at most 3.1 s and denials 0.8 s.
But that idle machine is no root and pays for the links, which T5 forbids, and relays hold half as many links again. Three tests of relayed calls also failed, two of them on the extra links. So it was not kept.
The test is `TestADepotWhoseRootsBothFreezeIsCalledAndHearsDenials`.

**K43: a liar fills the flood of questions to the signers.** [Machines now sign their questions](bug-K43-liar-fills-the-flood-of-questions.md).

**K46: a machine moves while the replicas and its six keepers are off.** A network with a relay finds it, since a ring goes by slot: `TestAMachineThatMovesBehindAnotherNATIsCalledAtOnce` does so with the replica dead.
Without one, the mover and the caller must pick the same running third machine from the roster alone. Any fixed number of keepers can be off, so both would have to walk
the roster until some answer, and every call to a machine that is only off would pay for that walk. The script is `calls/moved-while-all-keepers-are-off`.

**K47: at a round trip of 5 s, peers pass on no revocation.** [A dial after a hail now waits longer](bug-K47-no-revocation-at-a-long-round-trip.md).

**K30: a router that queues seconds of handshakes delays a denial.** The handshakes are those of many machines, so they would have to share an estimate of the line's queue and pace their dials by it.
The test is `TestW5NewsWaitsBehindAnUnboundedQueue`.

**K40: a relayed first call without UDP takes 14 to 23 round trips.** They are those of two links to the relay, TLS from end to end, the contact and WireGuard, one after another.
Fewer would take a contact's datagrams carried on links, which a2454cdd estimates at 8 and did not build either. The test is `TestBehindNATEveryPairConnects`.

**retrial-3: a pair stays on TLS after a short loss of only WireGuard's packets.** Knocks and probes pass such a filter, so they cannot show that it has gone. Trying UDP with real traffic
would cost a pair behind a lasting filter 3 to 6 s of silence each time, where today it loses nothing. A fix needs a probe that a filter takes for WireGuard, which relays and peers must learn to echo.
The script is `calls/pair-stays-on-tls`.
