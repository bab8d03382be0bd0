# Raft's writes: around sealing, or beside it

## The two orders

- **Serial,** the starting design, is commit `7e5f329`. The proposal is synced on a majority of replicas before the
  signers see it. The sealed block is synced on a majority before signers or machines get it.
- **Overlapped** is what ships. The leader asks the signers at once, while Raft carries the proposal in memory. It
  sends the sealed block to everyone as soon as its own disk has it. Only the receipt waits for the majority.

Overlapping is safe because a seal is final whatever becomes of the replicas: a quorum of signers is locked on it.

## Measured

`BenchmarkLoneRevocation`, 3 replicas and 12 signers on one shared 32-core VM and one disk. Three alternating runs of
200 revocations, at a load average of about 5. Medians in ms:

| Until | Overlapped | Serial |
|---|---|---|
| the first replica has pushed the block to a machine | 5.0, 5.7, 5.4 | 7.7, 9.2, 7.6 |
| all three have | 9.1, 10.0, 10.0 | 10.9, 12.8, 11.0 |
| the receipt | 9.1, 10.0, 9.9 | 8.4, 10.6, 8.2 |

In the simulation, with 20 ms one way between any two nodes and disks that take no time:

| Until | Overlapped | Serial |
|---|---|---|
| a machine that follows the leader has the block | 120 | 200 |
| a machine that follows another replica has it | 140 | 220 |
| the receipt | 160 | 200 |

Overlapping saves two round trips among the replicas on the way to the machines. On one host that is 1 to 3 ms.
With replicas in different regions it is 40% of the coordinator's share.

I expected the receipt to be faster too. On one host it was slower in two runs of three. My guess, not tested, is that
the 12 signers now store the block at the same moment as the followers, on the same disk.

I did not compare the two with a fleet or skewed load. The difference comes before the fan-out, and on one host it is
far below the spread of such runs.

The serial commit also fails `TestOneReplicaGrowsToThree`, which I did not chase.

## What overlapping gives up

A leader that dies at the wrong moment may leave prepares for a block that its successor has not seen. The successor
then needs one more round of votes. `TestLeaderIsReplacedAtAnyPointOfSealing` strikes at 24 points of a seal.
