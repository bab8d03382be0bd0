# Expiry against a stolen signer and lying parents

[The first design](expiry.md) left three ways to expire a running machine. Two had expected failures, and the third got its tests here before its mend. Options that are not called chosen were rejected by reasoning, and not built.

## Approvals that lapse

**Problem.** An expiry was an ordinary approved revocation. A stolen signer could ask for the approvals while a machine was due, and use them after it had come back.

| Option | Why not, or why |
|---|---|
| Let an honest signer collect the approvals | Nobody knows which one that is. Whoever signs last holds them all. |
| Bind an approval to the machine's generation | A machine that returns need not rotate, and the coordinator can block a rotation. |
| Voters refuse to expire a machine that they have heard | A machine that wakes just before the seal would leave an honest leader with a block that never seals. |
| Bind it to a height | A quiet log stays at one height for days. |
| Bind it to its signer's control sequence | The signer can end it with any update. But not if that signer is off, or the coordinator ignores it. |
| **Both of the last two** | Chosen. The signer logs a discard after 12 s if the machine is still in, and 1,024 blocks end the approval anyway. |

Only the log can judge such an approval, so an expiry has no denial. A machine that has been dead for a month can wait for a seal.
A signer could crash just after approving, and come back on an old disk. So with expiry on it logs one discard after each start, and stores nothing.

What remains is delay. A coordinator that ignores the approvers can put an expiry off by 1,024 blocks, and it no longer needs a stolen signer for that, since no denial goes ahead of the update.
It could also collect the seal and show it to nobody, and no rule of the log prevents that.

## A thief's machines as witnesses

**Problem.** A depot is only a name. A stolen signer admitted 24 machines to a depot of 8, and ran them at its own site. The depot seemed reached, the true machines were only a quarter, and they expired while their line was cut.
All four variants of the test showed that on the old code.

| Rule | What it stops, or why not |
|---|---|
| Witnesses must have several vouchers | Many depots are enrolled by one signer, and nothing would expire there. |
| A witness must be older than the silent machine | The oldest machines are scrapped first. |
| **A witness must have been a member when the depot was last reached** | Machines that are planted after the cut. Each witness passes that standing on, so a depot may turn over wholly within the period. |
| **The quarter is also taken of the depot's size when the machines fell silent** | Dilution after a partial cut |
| **A witness must share the silent machine's voucher, unless as many vouchers answer as must approve** | Machines that any other signer planted beforehand |

We first meant to count no absence at all for a machine without such a witness. Then one planted machine would have hidden the cut: only the thief's share of the depot would have seemed absent, which is under a quarter.
So that absence still grows to an eighth of the period.

The price is that one signer's last machines in a depot may be left to people. What remains is a thief that plants before the cut, in a depot that the same signer enrolled. An honest replacement of the depot's machines gives the same evidence.

## Two lying parents

**Problem.** We had listed this as a limit that no design removes. That was wrong: the signers can learn nothing, but the machine can notice, and it can dial out.

| Option | Why not, or why |
|---|---|
| The signer calls through a relay | The ring goes down the same parents. |
| Every machine visits the relays in turn | At one period in 16, 2,500 of 40,000 machines would always be linked to relays, which send each denial on every link. |
| **Only a machine that signers do not hear takes that turn** | Chosen. A summons says which machines its signer misses, so dropping either the summonses or the answers shows. A healthy fleet pays nothing. |

The old test dropped the machine's answers on every link, so its relay lied too. It stays as an expected failure under a name that says so. In the new test, every other machine of the depot lies.
A machine must run for two roll calls, about seven hours, before it concludes anything.
