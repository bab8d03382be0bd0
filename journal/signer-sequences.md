# A signer keeps no queue on disk

## Problem

A signer's updates are numbered and chained. It may come back with an old or empty disk, and an update that it sent before a
crash may be sealed long after it has forgotten it. Neither may wedge the sequence or give a caller someone else's receipt.

## Options

- **A durable counter and outbox.** A sync in front of every revocation, and still wrong after a restore. Not built.
- **Number from the sealed head, in memory.** Chosen. After each block the waiting updates are chained to the head again, and
  those whose place changed are signed again. With that step removed, the tests of an old disk and of a delayed submission hang.

I first meant to match sealed updates to waiting ones by hash, reasoning that an update is renumbered only once its old number
is gone. Pardons break that: dropping one waiting update renumbers the next while its old version can still be sealed. So the
match is on the content without its number. That also makes a repeated command join the update already under way.

What must outlast a crash is stored for its own sake and submitted again from there: notices, token withdrawals and approved
proposals. An interrupted join is repeated by its machine.

A replica's receipt or refusal ends nothing. A refusal has no proof, and believing one would let a hijacked coordinator
cancel a revocation.

## Batching admissions

Each update costs every machine a signature check, so bursts should be batched, but the coordinator paces routine blocks (at
200 ms when this was measured), and an admission held back for a batch misses one. Simulated time from request to credential, p50 in ms, with the
updates logged in 4 s:

| Unsealed updates allowed | 10 joins/s | 50/s | 500/s |
|---|---|---|---|
| 1 | 301 (21) | 306 (22) | 306 (22) |
| 4 | 106 (40) | 243 (82) | 299 (85) |
| 16 | 106 (40) | 111 (200) | 275 (322) |

My first guess was 4, before I had seen the pacing. It is now 16, with at most about 1,000 machines unsealed.

A signer is one thread. Checking 5,000 applications as they arrived held it for 207 ms, with any vote on a revocation waiting
behind. They are now checked 16 at a time; the longest single step of any node in the same run was 39 ms.

## Checking a block once

A profile of a burst showed a signer verifying each block twice: to vote, and again when the feed brought it sealed. It now
keeps the result of the first and checks only the seal. In the profile of the enrolment test, where a replay is cheap because
admissions are batched, replay fell from 6% of all CPU to 1.6%. Timing the real cluster both ways proved nothing: the
host was so busy that repeats of one build differed by more than the builds did.
