# The lab times enforcement apart from storing

## Problem

The lab knew one moment for each machine and head: when it was stored. A notice that closed a tunnel did not count, and nor did a
head that a full disk could not take. With all replicas down for 14 s and 400 machines, `revocation_ms` had a p99 of 14.0 s, though
the tunnels had closed after 2.0 s. P1 could not see a machine that took a notice and went on passing payloads.

## What the agent tells

| Option | Result |
|---|---|
| Watch the tunnel's `RemovePeer` | Not built. Few machines have a tunnel to the revoked one, and each must give a sample. |
| The observer's hook for the whole set of notices | Removed. Nothing used it, it did not say whether the set was stored, and the lab would have had to know the notices' rules. |
| **A head is enforced; a revocation's machines are denied, stored or not** | Chosen. Neither names a mechanism, so the figure keeps its meaning when writes leave the event loop. |

The agent's word is then tested against payloads: one that passes after such a step breaks P1.

## What is recorded

A step for each revoked machine would be 40 million for one revocation of 1,000 among 40,000. So a step names a whole denial,
from a table. It shares the 16 bytes of a stored head, with flags in the top byte of the machine's number.

| Run, on a busy host | Share of the workers' CPU |
|---|---|
| `failover.json`, 40,000 machines, 11 MB of steps | 0.09% for enforced heads. It showed no cost for denials. |
| 2,000 machines, all replicas down for 14 s, 80 machines revoked | 2.2% for listing and recording notices, beside 32% for taking them |

The 2.2% grows with the number of open notices, since the agent lists them all at each change.

## Readings that were chosen

- `revocation_ms` waits for a slow or full disk, and `enforced_ms` and P2 do not. With 40 of 300 disks full for 12 s, among other faults, the two p99s were 10.2 s and 2.4 s.
- A fault on the submitter moves the clock only if it ended before any machine enforced the revocation. By the rule for sealed updates, a signer
  killed just after sending its notice would have turned every sample into 0.
- A denial from before the submission is somebody else's, and gives no sample.

## What failed

P1 took the next head after a payload's arrival as the highest that its sender could have used. That holds for stored heads, which
never fall. An enforced head falls at a restart, and a machine with a full disk that crashed raised a false alarm. Twenty-four random schedules
had passed without showing it. The check now takes the lowest and highest heads of the whole journey.
