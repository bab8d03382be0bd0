# Receipts: what each kind needs, and one rule for leaving a replica

A join took over a second on `real-day`'s network, and up to 4.5 s beside a frozen replica.

## What each kind needs

S is a one-way trip between two servers, and M one between a machine and a replica.

| Kind | Trips | Syncs in a row |
|---|---|---|
| Revocation | 7 S: to the leader, two rounds of votes, to a second disk, and back | 3: two votes, and the block on two replicas at once |
| Rotation | 6 M for TCP, TLS and the request, and 6 S. A follower's door adds one S. | 4, with the new key |
| Join | 6 M and 13 S: those 7, two to the issuer and back, and four for its question for the time. The page comes from the depot. | 7, with the identity, the node key, the head and the credential |

`TestAReceiptTakesLittleMoreThanTheMessagesThatItNeeds` sets S to 30 ms and M to 15, with disks that take no time. The kinds need 210, 270 and 480 ms, and take 213, 273 to 306, and 490.

## Changes

| Change | Gain, in simulation |
|---|---|
| Replicas announce each stored height, so a follower counts the majority itself. They tell the signers what is saved, who had to ask after seeing the block. | Revocation from 8 trips to 7, rotation from 14 to 12, join by one. The two were not timed apart. |
| The application leaves beside the request for the genesis. | 2 M for a join, by count |
| The newcomer's parents come with its admission. | 2 M for a join, by count |
| One rule for hedging | A join beside a frozen replica from 2.0 to 4.0 s to under 0.7 |
| The next request goes to the replica whose link opened last. | A rotation beside a frozen leader from 1.19 s to 0.67 |

In the lab: 600 machines in 20 depots with disks in memory, on 8 cores of a host whose load was 100 to 200. There is one run of each, and the later build also has other work of the same hour.
`failover` was cut to 24 s, with 8 joins, 8 rotations and 3 revocations a second. Median / worst, ms:

| | Revocation | Rotation | Join |
|---|---|---|---|
| `real-day`, before (15, 20 and 20 samples) | 350 / 531 | 539 / 1,891 | 1,288 / 1,561 |
| After | 300 / 471 | 550 / 2,240 | 927 / 1,114 |
| Needed at the mean delays (S 35, M 60), without syncs | 245 | 570 | 815 |
| `failover`, before (72, 192 and 194 samples) | 23 / 488 | 63 / 704 | 99 / 2,828 |
| After | 20 / 484 | 56 / 677 | 87 / 849 |

The slowest rotation on `real-day` is unexplained, before and after.

## The hedge

Joins gave a replica 2 or 4 s because a full uplink is as silent as a frozen replica. A short fixed wait is wrong there: 350 joins on 1 Mbit/s opened 1,276 links and took 8,678 bytes each, against 974 and 7,369.
A TCP connection to another replica tells the two apart for a few packets. With that measurement it is 961 links and 7,402 bytes.

Wrong guess: that any message since the request shows a replica to be alive. The genesis arrived, the replica froze, and the join waited 4 s. A join now pings.

## Left as it was

- The election's 600 ms. With it the worst simulated receipt takes 0.69 s. One lost packet silences a distant leader for 300 ms and a round trip, so a shorter wait would risk flapping for little. A follower that had given way to the leader now stops doing so when that falls silent.
- The issuer's question for the time. Without it, a paused signer would honour an expired token.
- The two rounds of votes.
