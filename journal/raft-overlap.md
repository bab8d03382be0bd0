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

With a skewed fleet, the change of `7e5f329` was applied to `fd5756b` and run in the same rounds as
[the comparison of blocks](blocks-and-bursts.md#with-a-skewed-fleet). All kept every promise.

| ms | Revocation p50 | p99 | max | Receipt p50 |
|---|---|---|---|---|
| Steady, overlapped | 54, 52, 69 | 237, 129, 168 | 311, 160, 194 | 15, 14, 19 |
| Steady, serial | 57, 60, 64 | 159, 171, 156 | 195, 200, 187 | 15, 16, 17 |
| Failover, overlapped | 90, 82, 76 | 281, 386, 240 | 406, 1,722, 291 | 18, 18, 17 |
| Failover, serial | 75, 69, 75 | 288, 214, 303 | 1,684, 289, 1,682 | 18, 18, 19 |

These do not favour overlapping. Serial's median is lower in all three failover rounds, by 1 to 15 ms, and higher in two of three steady ones. The runs'
own spread is as large, and far above the 1 to 3 ms at stake on one host. Overlapping stays for the two round trips that it saves
between distant replicas, which only the simulation shows: the lab puts no delay between servers.

The serial commit also fails `TestOneReplicaGrowsToThree`, which I did not chase.

## What overlapping gives up

A leader that dies at the wrong moment may leave prepares for a block that its successor has not seen. The successor
then needs one more round of votes. `TestLeaderIsReplacedAtAnyPointOfSealing` strikes at 24 points of a seal.
