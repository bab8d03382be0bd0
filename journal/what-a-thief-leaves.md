# What a thief leaves

## The problem

A stolen signer's removal judges vouches and tags by the state, which names their signer. Three things hide that signer: a resumption, a reinstatement and a rename. The reports `core`, `doubts` and `upkeep8` showed a thief keeping access by each (core-3, core-13, doubts-10, upkeep8-7). Two mechanisms covered parts of it: a list made with the proposal, and a pass in the code for idle machines.

## Options

| Option | Why or why not |
|---|---|
| Keep the first voucher, the resumer and each giver in the roster | Exact, and it survives lost blocks. It needs new rules, and does nothing for acts that are already in a log. Not built. |
| Refuse a removal whose list is out of date | The thief could delay its removal for ever. Not built. |
| Trace the key through the blocks, for the plan and again after the seal | Chosen. It needs no new rule, since a quorum can already suspend and untag by a heal. |

## The design

One trace reads the blocks above the cut-off. The removal's own order shuts out the machines that it finds, so those are blocked at once. After the seal each signer traces again, a few blocks at a time, and votes until nothing is left. It stores that the removal is finished, so a restart reads nothing. A corrected cut-off is a new removal.

- **Equal votes.** Signers have different gaps, so the second trace reads nothing from before the latest recovery. The plan reads all that its signer has, and names what the vote will miss.
- **Keeping a reinstated machine.** Its vouch is good, so the log refuses a new one. The refused item stays in the block, and serves as the record of `--keep`.
- **What clears a machine.** An approved resumption or reinstatement does, once the log calls the key stolen. Before that, approvers did not know.
- **Earlier removals.** 0.10.0 left no record of a kept reinstated machine. So a removal's nonce says that this release drafted it, and signers sweep no other.
- **`--keep` is about the vouch.** A kept machine that the thief resumed is still suspended again.

## Wrong guesses

- Sweeping every removal in the log seemed the safe side. It made the upgrade suspend a machine that approvers had kept.
- A machine that has gone seemed to need no sweep. A thief can revoke the machine that it tagged, and wait for the reinstatement.
- Looking only at a machine's last resumption is too little. If another signer later suspends and resumes it alone, that worked only because the thief had lifted the first suspension.
- Every late suspension was first to be the approvers'. An idle machine must go back to idle, which any signer may end.

## What it costs and leaves

- A late case keeps its access until the vote is sealed.
- The plan reads the blocks above the cut-off on the event loop, once for the draft and once for each review. This was not timed on a long log.
- If the thief retagged a machine whose earlier tags were set by a heal, or before a recovery, and a granter then renamed it, the machine loses every tag that the thief could have given.
- A removal that a signer of 0.10.0 drafted keeps its leftovers. A corrected cut-off names and ends them.
- A kept machine still loses the tags that the key gave it after the cut-off (operator-2). The rules take them off in the removal's own block. No approved action can change a tag's giver without first taking the tag away, so only new rules could spare them. Refusing such a `--keep` would let a thief hold up its removal by tagging the kept machines.
