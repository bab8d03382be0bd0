# Denials replace notices

## Problem

A notice followed a revocation that had not been sealed for 2 s, so the path for emergencies was seldom used and had grown a rule for each fault found in it
([notices.md](notices.md)). Two faults remained.

- Once an approver of a pardon retired, newer machines could not verify the pardon but still took the notice. Two machines at one head then disagreed for good.
- A trial of sending every notice at once collapsed under load, to a p99 of 21 s. Each new one hashed, pruned and rewrote the whole set, and the keyring with it.

## What went

| Deleted | Why it could go |
|---|---|
| Pardons, their rounds, the leader's hold on pardoned updates, and `pardon` | A revocation is final. A machine joins again. |
| The 2 s timer, and the callbacks that told of it | Every revocation leaves at once. |
| The second signature and encoding | An old agent gets a lone revocation when it is sealed. |
| Floods that void a signer's notices | The earliest that fit stay in force, however many follow. |
| Bequests, inheritance, and approvals in a lost approver's place | A change revokes first what it would let back in. What it misses is reported. |

Lines of product code, by the commit that made the change:

| Part | Change |
|---|---|
| Signer | -341 |
| Feed, replica, proposals and commands | -135 |
| Core | +193, of which 118 read the notices of 0.5.0 |
| Agent | +153, mostly the file that is appended to |
| Ledger, wire and alarms | +87 |
| All | 2,017 out and 1,974 in |

The guess was that the product would lose about a thousand lines. It lost 43. Indexes that keep the cost constant, two stores that append, two alarms and the migration took the place
of the deleted rules. What did shrink is the number of ways in which a revocation can end.

## Constant cost

The set is indexed by ID, by slot and by signer. The digest is a running sum of IDs, hashed. A block settles only the slots that it vacates.
A jump, an authority change or a removal builds the set again, which is the same code as a start.

`BenchmarkOneDenial` takes, judges by, digests and settles one. Three runs each, on a busy 32-core VM:

| Others open | µs |
|---|---|
| 0 | 31.4 to 32.5 |
| 100 | 31.7 to 33.6 |
| 10,000 | 31.4 to 36.8 |

A machine appends one record, and writes nothing when the denial is settled. The copy of the file, and the keyring's mark, follow only for a denial that stays open for about 2 s.
At first nothing marked the file in that time, and a test showed that losing it then went unreported. The keyring now also records, once, that the file exists.

Sending all that are open whenever two marks differ would have brought the old cost back, since marks differ whenever a denial is on its way. A link gets them all once, and then the news.
It gets them again only when its other end reaches the epoch, or when a difference lasts.

## Approvals are part of a denial's ID

With the ID over the machines alone, a node kept whichever set of approvals came first. After one approver retired, the order of arrival would decide who was blocked.
So the ID covers the approvers, and all of them must be current. Otherwise anyone could pad one denial into many with removed or unknown signers.

## Sealing an approved revocation once

Signers take turns, a second apart. That does not help in an outage, when every turn comes and every copy is waiting as the log resumes.
So the leader leaves out a copy that would change nothing, and its signer gives it up on seeing the block. Refusing the copy outright would stop the sequence
of a signer that never gives up, as those of 0.5.0 do not. It is sealed after 30 s of being submitted.

## The notices of 0.5.0

| Option | Why not |
|---|---|
| Keep passing on old notices and pardons, and check a pardon against any past epoch | Nodes would agree soonest, but pardons would stay in the protocol for good. |
| The issuer makes each of its notices again as a denial | An issuer that was down during the pardon would revoke the pardoned machine. |
| The issuer signs that its notices are over | It has the same blind spot, and says nothing if it is dead. |
| Old notices end some time after the upgrade | A blocked machine comes back while nobody is looking. |
| **A notice blocks only where it is stored, and each signer that holds it approves the revocation** | Chosen. Nothing final happens on one signer's memory. |

At first a node that had missed a pardon blocked that machine until the next authority change, which might never come. Now it asks each new peer, and stored pardons
are kept to answer. They are in no digest, and a node takes one only if it lifts a notice of its own, so their number cannot grow.

Approved notices and secrets kept their bytes and their message. Without that, an agent of 0.5.0 would never hear that the lock is off, since a secret is never sealed.

## Left as it is

A thief can go on issuing earlier denials. Each is news to the fleet, and costs every node a signature check and an append, until the key's removal is approved.
The old rule stopped that by voiding all of a flooding signer's notices, real ones included.

## The whole product

With restores, recovery, the writers, the overlay, readers, partial rosters and the host's network, the product went from 42,858 lines at 0.5.0 to 53,699, and the manual
from 35,814 words to about 44,000. The code that enforces a revocation was meant to shrink, and did not.
