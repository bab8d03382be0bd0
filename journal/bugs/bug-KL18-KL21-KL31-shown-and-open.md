# KL18, KL21 and KL31 show on real processes, and are open

**Found by** a review of the manual's limits, by a model. Each script is an expected failure, and passes with its trigger left out.

## KL18: a restored machine is locked out after a recovery

It and every server were put back from before its rotation. The roster has the fingerprint of a credential that nobody holds, and two bytes of the admission.
A signer's disk may have the earlier credential, but a block's validity rests on no server's memory, and these runs have the same roster:

- **A.** The machine rotated in the lost blocks.
- **B.** It was revoked in them, and its slot went to a machine with the same two bytes, which a thief can arrange.

A quorum could vouch for the old identity by a new kind of update. It could not tell A from B either. The machine joins again. Script: `recovery/restored-machine-is-lost-in-a-recovery`.

## KL21: a signer that is restored again and again looks stolen

It shows only if each of five restores reaches none but nodes that lack its earlier denials, and signs a whole budget.

- **A.** The signer has the same backup each time, and hears of nothing that it has signed.
- **B.** A thief signs the same denials, and must be stopped (R13, S5).

With the machines in reach it did not show: five restores, each with a `revoke` as soon as the signer answered, proved no theft.
Script: `restores/restored-signer-looks-stolen`, and with `linked` the case that passes.

## KL31: a machine that missed a pardon of 0.5.0 blocks its peer

It was off from the notice until after the upgrade. It raises `lapsed`, which names the peer, and any change of authority, such as a refill, ends the block.
Its peer still stores the pardon, so this could be mended. That needs the passing and verifying of pardons, which no program since 0.5.0 makes, and was not built.
Dropping the notice would let in machines that no pardon freed. Script: `restores/missed-pardon-blocks-a-machine`. It was [mended later](bug-KL31-missed-pardon-blocks-a-machine.md).
