# Auditing the lab

Every figure and most of the confidence in the six promises come from one lab and one checker. So they were read again, apart from
their making, for five things: a check that cannot fail, a sample that is dropped, a clock that starts late, work or verdicts that
machines share, and a lab machine that differs from the shipped agent.

## Four gaps in the checker

Each has a test, and each test fails on the checker as it was.

| Gap | Why it mattered | Now |
|---|---|---|
| A run passed if **one** revoked machine was in mid-transfer | A transfer began 1 s before its revocation. One that took longer was neither a transfer nor a lock-out, because the revocation ended its 5 s. In one overloaded run 28 of 80 flowed, and that broke nothing. | Transfers begin 5.1 s before. Each must flow, unless a fault had one end away. |
| A crash excused any wait before it | An exchange that had failed for 6 s passed if one end then crashed and it worked after the boot. | A fault excuses only if it begins within the 5 s. |
| A boot over 1 s late restarted the recovery clock | The checker told "kept down by another fault" from "booting" by that second. So the slower a mass boot was, the better it looked. | Only the faults' own times excuse. A submitter's clock follows the same rule. |
| Next to a rotation, a sender's key was not looked at | To allow for a key that changes under a packet, the gate check tried all the keys that the sender could have held, and forgot the one that it was seen with. | That key must be one that the log gave the machine. |

For transfers, the other way was to hold each revocation until its stream flowed. That would have closed the loop, and let a slow
product slow its own load. A lead longer than the lock-out limit keeps the loop open, and costs four seconds a run.

What is still lenient is listed in [docs/lab.md](../docs/lab.md#what-a-pass-does-not-show). The last gap is narrowed and not
closed: the record has no event for a change of key, so a rotated-out key is caught only once its own machine holds the rotation.

## Shared work, and the lab's machines

No shared verdict was found. Each agent has its own `Verifier`, which keeps tables for signers' keys and no results. The
package-level pools recycle empty buffers. Roster pages are pooled only above 40,000 machines on a host.

The turns in `worker/crowding.go` skip no work and stop no clock. But they are a better scheduler than a crowded host would
have, and they hold timers back, so the agent's timeouts fire less under overload. That, the lab's own call to start a contact,
and the tuned collector were missing from the table of differences, and are in it now. This was read, not measured.

## Four tests that had been changed

| Test | Verdict |
|---|---|
| A signer that the quorum needs fails at every step | Stricter for the victim, but it had lost the wait for the other signers and for empty queues. It now has both. |
| The gate's allowance for a rotation | The middle key was needed. The old version and the new both had the fourth gap above. |
| Routine updates share blocks | Its load was scaled with the pace, from 200 ms to 25 ms, so it promises less than it did, as the product does. It still fails if routine updates do not wait (77 blocks for a limit of 12), and if revocations do. |
| The simulation's cut-off machines | Weaker. They now send traffic while they even out their heads, so nothing shows that idle cut-off machines do that within 60 s, and one seed in 1,000 had shown that they may not. The 60 s is promised only to connected machines, which are still held to gossip alone. |

## Random schedules

The generator keeps signers that are wiped, rolled back or stolen to three of twelve over a whole schedule, and kills any number.
It keeps lies apart from each other, and a split view apart from faults on servers. Otherwise a lie may go untold, which fails a
run without saying anything about the product. Those overlaps are left to the simulation.

