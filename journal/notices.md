# Notices are counted, not numbered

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

## Details that came out of writing the tests

- A node keeps one notice more than a full budget as the proof of a flood, and drops the rest. Two nodes may keep different
  proofs, and would then gossip for ever, so the digest names the flooded signer instead of its notices.
- Retiring a signer does not lift its notices: the laptop is still stolen. Removing it as stolen does.
- A pardon names signer and machine. One that named only the machine would make it immune to every later lone notice.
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
