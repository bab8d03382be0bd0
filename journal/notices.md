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
