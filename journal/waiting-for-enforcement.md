# `revoke --wait` ends with the last enforcement

**Problem.** The wait should end within 2 s of the last enforcement. It took 4.5 s if a machine was off, and the whole timeout without a quorum.

These are seconds from the request to its answer in `TestAWaitEndsSoonAfterTheLastEnforcement`: 19 agents on loopback, three runs each, on a host at a load of about 100.

| | Second poll after 0.4 s, and machines asked beside the wait for a seal | Also, a polled leaf takes its turn early |
|---|---|---|
| All machines run | 3.9 to 4.2 | 0.20 |
| One is off | 2.1 to 5.2 | 1.6 |
| One is off, and two of four signers | 1.7 | 1.7 |
| One is off, and the replica too | 2.4 | 1.8 |

The first row was a surprise. Since leaves take blocks in turns, every wait in a depot of over ten machines had lasted a round, and the tests' depots were too small to show it.
The last row has no block to wait for, so the leaves do not explain its gain. Other changes landed between the two columns.

A leaf asks its parent for one turn five times a second until the next wave is due. `CatchUp` would be simpler, but a poll every 4 s would then end turns in the whole fleet. That was not measured.

The cost is that a machine counts as off after about 1.4 s of silence. A machine that follows a hung replica needs 2.5 s to move, so the wait keeps the old pace while a replica's link is silent.
That was not enough. The check of the clients' record found a running root behind NAT listed as off, 0.3 s after all replicas had restarted. The old pace now also holds just after a replica's link opens or ends.
Without a coordinator, polls used to reach only the machines that a signer could dial. They now go through the relays too.

## At 10,000 machines the wait was for the block

The lab ran 10,000 machines on 8 cores of a host at a load of over 200, with nine depots in ten behind NAT, delay, loss, and 200 machines off. Seven waits took 4.3 to 8.6 s, and an eighth timed out at 6 s with one machine behind.
Two of the seven also ran to that timeout. In four waits that were traced, nearly every machine had reported after 1.5 to 3.5 s, and had stored the block after 2.8 to 7.1 s. The answer came 1.1 to 1.8 s after the last confirmation.

## Counting a stored denial

| Option | Why not, or why |
|---|---|
| Compare a report's digest of denials with the signer's | The signer forgets a denial at its seal, and any other revocation changes the digest. Not built. |
| Name the machine in the poll's nonce | There is room for one machine at most. Not built. |
| **A new frame before the poll, whose hash is the nonce** | Chosen. A machine signs one bit. Old agents skip the frame, and confirm with the block as before. |

Each machine used to report three times: behind, current, and for the second poll. It now reports once, since the second poll names the machines that have not confirmed. The signer verifies in batches. These were not timed apart.

In the same kind of lab fleet, at a load of about 80, the command took 1.4, 1.7 and 2.0 s with every machine running. With 200 or 399 off, eight waits took 2.5 to 2.9 s. An earlier run, with a second signer waiting too, took up to 6.0 s.
Those times include the seal and the denial's spread, whose end was not recorded. The old code was not run again at that load. With machines off, the target is probably still missed there, and 40,000 were not tried.

Two more waits came in the 10 s after 200 machines had lost power, and called 188 and 80 running machines off. We first blamed missing links to spare parents, and guarded against that. The next run gave 188 again.
Two depots had lost both roots, and the lab refuses a signer's calls to machines behind NAT, as some routers do. A wait now gives the silent children of a silent parent 11 s, whether or not their calls were refused.
A third run, at a load of 30 to 45, then listed exactly 200 after 12.1 s. Its other waits took 1.3, 1.4 and 1.6 s with every machine running, and 2.3, 2.6 and 2.7 s with 200 off.

## A single orphan

The 11 s applied only if over a quarter of a silent parent's children were silent. One running child with no spare was still listed as off, which a simulation showed on both seeds.

| Option | Why not, or why |
|---|---|
| Give any silent child of a silent parent 11 s | With 2% of a large fleet off there is nearly always one, so nearly every wait would take 12 s. It is kept for the machines that nobody was asked to call. |
| The roots call every unconfirmed machine of their depot | At night that is thousands of dials from two machines. Not built. |
| **Each machine that has confirmed calls the unconfirmed ones in the next slots** | Chosen. The repeated inquiry already names them, so it needs no new frame and no part of the tree. |

One lab run then timed 35 waits: 10,000 machines on 8 cores of a busy host, with nine depots in ten behind NAT, delay and loss. The lab's record gave the time at which the last machine stored each denial.

| | Waits | Whole command, s | After the last machine had stored the denial, s |
|---|---|---|---|
| All machines run | 8 | 1.2 to 1.9 | 0.8 to 1.2 |
| 200 are off | 9 | 2.4 to 2.6 | 2.0 to 2.4 |
| One is off | 18 | 2.3 to 2.9 | 2.0 to 2.6 |

Every wait counted exactly the machines that were off, also the first after the 200 lost power. With any machine off, the target of 2 s is missed by the second of silence that follows the repeat. We kept that second, since a slow machine needs it to answer its depot-mate. 40,000 were not run.

## A refused call is no sign that a depot is off

A machine also counted as off if the signer's call to it was refused. Behind a firewall that rejects calls, a cut-off depot ran on and answered the revoked machine, while the wait succeeded with "0 of 1 machine confirmed".
`TestG8AWaitFailsWhileARunningDepotIsCutOffAndCallsToItAreRefused` shows that on real processes.

| Option | Why not, or why |
|---|---|
| Trust a refusal only from an address that has answered before | A firewall or a failed VPN gateway can begin to refuse at any time. Not built. |
| Excuse a depot that was silent before the revocation | It may have been cut off before, too. Not built. |
| **Count a machine as off only while its depot answers** | Chosen. It removes a special case. |

The cost is that a depot whose hosts are up, with every agent stopped, now fails the wait. One that has lost power already did. The signer sees the same in those runs as when the depot is cut off.
