# Notices are counted, not numbered

Notices were replaced by [denials](denials.md) in 0.6.0.

## Problem

One signer must be able to cut off a laptop with everything else down, and one stolen signer must not be able to cut off
the fleet that way. The first design numbered notices from the revocation budget, and needed a special rule so that a
signer restored from an old disk, which reuses a number, does not void its own notices.

## Options

- **Numbers, with reuse excused.** A thief reuses every number on purpose, so the excuse doubles what one key can block.
- **Count per refill, settled or not.** Needs no proof of settlement, but again allows a budget in the log and another
  in notices.
- **Count the unsettled ones against what the log says is left.** Chosen. No number exists, so none can be reused. It needs
  an exact answer to "is this admission gone?" from the roster alone, which is why an entry has two occupant bytes.

## Counting alone was wrong

The guess was that with no number to reuse, a restored disk could do no harm. But it forgets what was spent, so an honest
signer overspent, and voiding the lot unblocked a stolen machine.

- **Let the signer check first.** It may reach only machines that are as ignorant as it is.
- **Each node keeps what it heard first.** Nodes never agree, and a thief blocks a different budget's worth on each.
- **Keep those with the lowest hashes.** Nodes agree, but the new notice may still displace the old.
- **Keep the earliest by the issuer's own date.** Chosen. A thief can back-date, which only changes which of its victims are
  blocked. Each change is gossip for the fleet, so four budgets of notices still void them all. An honest signer
  whose clock also went back can displace its own notice; it then proposes that one for approval.

The log must agree with that order, so a signer submits no revocation before its roll call, and gives up the newest ones that do not fit.
If the earlier notice has reached neither it nor a replica by then, the later revocation is sealed, and the earlier one needs approvals.

## A notice whose signer is retired

It stayed on the nodes that had it, but no other would accept it, and nobody submitted it.

- **Accept a retired key's notices.** A key that leaks years later could then block machines.
- **Any signer seals any notice.** Each seal frees the issuer's budget, so one thief drains all twelve.
- **A log entry charged to the issuer.** The cleanest, and it would seal a dead issuer's notice without a retirement, but it is a new version of the rules.
- **Every holder approves at the retirement.** A thief with the coordinator shows each a different set, and gets three budgets.
- **The heir takes them over.** Chosen. It is one signer's view, and fixed once the key is removed.

That lost a notice that other signers held and the heir did not. Holders cannot simply propose its revocation, for their approvals would merge into the
three budgets above. So each mails the heir the notice with its own signature, and the heir counts what it has taken over against what was left of the issuer's budget.
A leaked key is of no use without a current signer's, and with one it gains that remainder once. An heir that loses its disk forgets the count.

A notice that only machines or replicas hold is still not sealed, and no design can seal it. The heir would see the same bytes if the key had leaked after its retirement
and the thief had shown them through any machine. Nor can a retirement wait for every machine, since a cut-off depot would then keep a key trusted.

## A notice whose signer is stolen

The removal ended a genuine notice from before the theft, and the laptop came back with no word in the plan.

| Option | Why not |
|---|---|
| Keep notices that are dated before the cut-off | The date is the thief's word. |
| The heir takes over those that it held by then | It records when vouches came, but not notices. A block has a height, and a notice has none; on a stalled log, which is when notices exist, one height spans the theft. |
| Start to record that | The approvers sign a height and never see the time, so the heir alone would turn a late guess into revocations. A cut-off can be corrected, and a revocation cannot. |
| **List them in the plan and in each review** | Chosen. Only a person knows which were meant, and one command revokes each again. |

The list first seemed to be the notices in force. But a thief can displace a genuine notice with earlier dates or void it with a flood, and the removal's own notice voids them all.
So it names every one that is held.

## A missing file

Older disks lack `notices` if they never held any, so its absence alone says nothing. A new field in `keys` would make that file unreadable
after a downgrade, so the mark is in its record's unused height. It is a digest, not a flag, because the first source to answer may
be the blocked machine, and the digest lets a cut-off machine tell when it has everything back.

A digest cannot say who was blocked, though. Once the sets differed, a blocked machine with one new head to show was let in.

| Option | Why not |
|---|---|
| Wait for the same digest, or for a replica | A notice that was settled meanwhile never comes back, so a cut-off machine is locked out. And notices are for when the replicas lie. |
| Want a second source | A depot of two is locked out, and the second may have heard only the first. |
| Put the notices in `keys` | Older programs reject any more bytes there. A filter in the mark's 64 bits would refuse honest peers. |
| **A second file** | Chosen. It is put back when the wait ends, whatever the source said. |

If both files are lost, nothing can be done. A machine whose only source shows a new head sees the same whether that source is honest and the lost notice settled,
or the source is the blocked machine and silent about it. Refusing the second refuses the first, against P6.

The tests showed a second loss. A machine without its `heads` judged its notices at the genesis, and dropped those of signers added since. They now wait until it has caught up.

## An inflated pardon

A stolen signer could propose a pardon in any round, and only a careful reader would refuse it. Signers now check the round when they approve or import.

- **Require the notice.** An approver that is cut off, or that missed a retired signer's notice, could not approve an honest pardon.
- **Require the earlier pardons.** A node that missed one never accepts it once its approvers are removed.
- **Require each machine's exact round.** Released signers give one proposal the last round among its machines.
- **Allow the round of a held notice, or the one after a held pardon.** Chosen. A first pardon, and any of a removed signer, need neither.

Nodes accept a pardon's notice as before. A cold signer holds no notices, so the signer that imports its approval checks for it.

A pardon in the last round, which a released signer may have approved, made the next notice wrap to round 0. The machine was then immune to that signer's notices.
Stopping the count at the last round is not enough, for the pardon lifts that too. So no pardon lifts a notice of the last round, and signers refuse to approve one.
A thief gains nothing: it could always answer a pardon with the next round. Released nodes drop such a notice, and enforce the revocation once it is sealed.

## A pardon that the seal undid

The leader proposes a revocation at once, and asks for votes until it has them. So with no quorum, a pardoned revocation was always sealed when the quorum returned.

| Option | Why not |
|---|---|
| Signers refuse to vote for it | A quorum may be locked on its block, and then nothing more can be sealed. |
| Drop it once, when the pardon arrives | A follower's copy or a retry that crosses the pardon brings it back. |
| Refuse it while the pardon stands | A signer that never hears the pardon, or whose new notice is void, could never use its sequence again. |
| **Leave it out of blocks, until it has been submitted for 30 s more** | Chosen. Only the leader's choice of block changes. The followers' copies expire sooner than that. |

The leader withdraws its proposal and calls the roll, so a block that signers are locked on is still sealed. An update that names several machines is left out whole,
and its signer submits the rest again from their notices.

Revoking the machine again can give the very same bytes. The notice of the next round tells the two apart, so the signer spreads it without the usual 2 s wait.

## Details that came out of writing the tests

- A node keeps one notice too many as the proof of a flood, and drops the rest. Two nodes may keep different
  proofs, and would then gossip for ever, so the digest names the flooded signer instead of its notices.
- Retiring a signer does not lift its notices: the laptop is still stolen. Removing it as stolen does.
- A pardon names signer and machine. One that named only the machine would make it immune to every later lone notice.
  It also names a round, for without one the machine was immune to that signer for ever.
- Stored notices are not verified again at start. Their approvers may have been removed since, and that must not lift them.
- Disablement secrets are notices too. They spread, persist and expire (when the head stops listing them) by the same code.

## A void notice refused a member

Lab seed 539849590 broke P6: a liar kept a machine short of a stolen signer's removal, and it obeyed the thief's notice. We took that for unavoidable, since the
refusal was right at that head. But a test showed the machine refusing even after it had pulled the removal from its peer. A head is enforced before it is stored, and
notices were dropped only afterwards; on a failing disk, never. The same gap counted a sealed revocation twice against the budget, which voided an honest signer's other notices meanwhile.
Notices are now judged against the head that is given.

That leaves two machines that are both behind.

| Option | Why not |
|---|---|
| Obey a notice only at a fresh head | Notices exist for when nothing can be sealed. |
| Every machine looks for a newer head at each notice | 40,000 links or more for each real one. |
| **Only a machine that a notice parts from a peer looks, and refuses 4 s later** | Chosen. No traffic passes meanwhile. A revoked machine waits that long for its reason. |

The lab seldom meets this, because any contact spreads the removal. That seed passed on the unfixed code when it was run again, and so did 10 runs with 100 machines and a thief.
With 16 machines and three thieves (`scenarios/regressions/thief-*`), 1 of 10 runs failed before the fix. None of 30 did after it.

## Going back to an older program

A replica or signer stored kinds 6 and 7 in the row that older programs read, and those take an unknown kind for damage. Notices are out when nothing can be
sealed, which is just when an upgrade is rolled back, so every copy of the log could have been set aside at once. That row now holds the plain forms, and a second row the rest.
An agent's file is unchanged: an older agent takes it for damaged, and fetches the notices from any source.
