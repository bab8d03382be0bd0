# Answers by time rest on the signers' stamps

This replaces the design in [cut-off-times.md](cut-off-times.md).

## The problem

Two commands turn a time into a height: `audit --at` and `--cut-off`. In 0.8.0 the first believed the dates that the coordinator writes on blocks.
The second used 377 lines in which the successor noted when vouches arrived and then asked the others the time. Two outside cases showed wrong answers:
`slow-replicas-backdate-an-audit` and `two-signers-cut-off-by-the-thiefs-clock`.

`TestG9ACutOffByTimeIsRightOrRefused` was run against the old code, with mail dropped in place of stamps. It failed on 14 of 32 seeds.
On 8, a network of two signers gave an answer. On 6, the cut-off silently left out blocks that were sealed over 5 s before the time.

## What a stamp says

The plan was "my head was H at time T", believed from more signers than may lie. That proves only that H was sealed by T. It does not prove that H+1 was not.
Of 12 signers, 4 are not needed for a seal, which is more than the 3 that may lie. A coordinator can starve those four of blocks, and pass on only their true stamps.
The audit would then call a revoked machine trusted. A coordinator can also keep a finished seal from every signer while it shows the seal to machines.

So a stamp also says "and I had cast no commit vote above H", and the upper bound needs a quorum of stamps. That needs no extra field, because a signer stamps only at moments when it is true:
on reaching a head, just before its commit vote, and with each beacon.

## Options

| Question | Options | Choice |
|---|---|---|
| Where stamps live | In the seal, in the log as records, or beside the log | Beside it. The first two make blocks wait for clocks or change old agents' formats. |
| Thinning | By age, or by depth in blocks | By depth. A lying signer can sign any time, but has only one row for each height. A quiet network keeps exact answers for ever. |
| Size (worked out, not measured) | Two stamps a signer and block double a log of 14.6 GB in five years | Three tiers: about 135 MB |
| Writing | At once, or with the next block | With the next block, so stamps cost no sync and an idle server writes nothing. If every server restarts before another block, the last block's time is lost, and times near it are refused. |
| A time between two heights | Refuse, or take the lower | `audit` refuses, unless the one machine asked about is the same throughout. A cut-off takes the lower if that leaves out at most 5 s. |

## What failed

- The cut-off first needed an upper bound only for 5 s before the time. `plan-before-machines-answer-shuts-out-nobody` then got an answer from a restored signer that knew nothing about the time itself.
  The answer was within its 5 s, and still shut out a good machine. The time itself must now have an upper bound too.
- The store first ignored a failed read, since stamps can be done without. `TestC23ASignerThatTheQuorumNeedsFailsAtEveryStepOfItsDisk` showed the mistake: a store that has failed once fails every later call.
- The extra messages shifted the simulation's schedule, and seed 27 of `TestALostAnswerHoldsStartingSignersOnlyUntilTheNextPoll` met bug 7.32 without being made to.

The new code is about 770 lines against the 421 that went, and not the 200 that were hoped for. It also serves `audit`, holds no key, and fetches what a server missed.
