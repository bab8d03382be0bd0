# Expiry without a new rule of the log

**Problem.** In a trial of a firm's first month, about 2,000 machines a day were scrapped without `leave`. Revoking 16 of them spent the budget that a stolen laptop then needed.
Expiry must be automatic, yet neither the coordinator nor one signer may expire a running machine, and nine depots in ten cannot be dialled.

Only the chosen options were built. The others were rejected by reasoning.

## Who decides

| Option | Why not, or why |
|---|---|
| A new kind of update, which voters refuse unless their own evidence agrees | The leader cannot judge it, so one stolen signer could make it propose blocks that never seal. It also changes version 3. |
| Proposals that signers approve unasked | An approval covers one exact list, and the signers' lists differ by hours. Approvals would sit in the open, and they never lapse. |
| **An ordinary approved revocation, agreed by mail within seconds** | Chosen. Each approval is boxed to a key that the asker forgets, so the coordinator cannot keep approvals for a machine that later returns. |

## How a machine is asked

A poll is no proof: the coordinator can drop one report, or use up the fleet's allowance of polls. A circuit through a relay would need signers as callers, and a handshake for each dead machine.
A signed flood needs neither. Flooding the whole roll call would send 3.6 MB of answers from 40,000 machines through whichever depot was nearest, so at first only the silent machines and four witnesses of each depot were summoned. That was unsafe: see the last section.
The summons takes about 10 bytes for each 64 slots, which is 6 KB at 40,000 slots and 60 KB at 400,000. These sizes are computed, and no roll call was run on a fleet that large.
In one run of `BenchmarkRollCall`, with 40,000 machines, a roll call held the signer's loop twice, for 6.1 and 6.7 ms. That grows with the roster. Signatures are verified off the loop.
In the lab, with 10,000 machines of which 200 were off, and nine depots in ten behind NAT, `list --idle 15s` twice listed 200 machines in 6.1 s.

## The quarter

"At most a quarter is due" lets a cut-off depot be nibbled away, because its machines were last seen at different times. "At most a quarter is silent" never lets the trial's firm expire anything:
with one machine in twenty scrapped daily, three fifths of its roster are dead at any time. The rule is therefore about machines that fell silent together, and it stops the count as well as the expiry.
Otherwise a machine that was off before the cut would expire the moment that the line came back.

## What went wrong

When the signers' lists differed, the asker first retried with the best-supported machines. With three liars among six, that agreed in only 185 of 200 seeded attempts.
It now intersects the offers of just enough signers, and drops a signer that breaks its offer. That agrees in all 200.

## What a second reading found

Expiry stays off by default, because it revokes for good a machine that was only switched off. A second reading found three ways in which the coordinator alone could also expire a running machine.
The simulation showed the first two on both of its seeds. The third was found by reasoning, and has no test.

| The coordinator could | Mend |
|---|---|
| Hide a machine that no summons had ever reached. Its depot's witnesses spoke for it. | Each machine is its own witness: absence counts only after its own answer to a summons. |
| Choose when the roll is called. By day it dropped a depot's reports or the signers' links, and no summons went out. The nights then added up against a till that ran every day. | The summons no longer depends on the poll. |
| Do the same by filling the queue of unverified answers, or by repeating old requests until last calls used up a signer's room in the flood. | Each call has its own queue, and half of the room is kept for roll calls. |

The first mend has everyone summoned, 2,048 at a time so that one link can queue the answers. With twelve signers each machine then verifies a summons of about 400 bytes every 54 s at 40,000 machines, and every 5.5 s at 400,000. Those figures are computed.
Summoning each machine only every few days would be cheaper, but a machine that had moved behind a firewall would stay exposed for those days.
The price is that machines which were dead before expiry began, or lived for an hour, never expire.

We had hoped that this would make `TestAMachineThatReachesOnlyAHijackedCoordinatorDoesNotExpire` pass. It cannot. That test's machine answers summonses until the instant at which it loses its links and the coordinator begins to lie.
A machine that is switched off at that instant gives the signers the same evidence, and another test requires that one to expire. What is mended is the likelier order, in which the machine has lost its links before the coordinator is hijacked.
