# 5.49 A discarded `--keep-tokens` outranked a later revocation

**Found by** independent testing of depot closures, by a model.

**Showed as** an old token that admitted a machine, after a plain `revoke` whose signer was lost. The earlier command did not have to be discarded.

**Cause.** The later command's turn was only on that signer's disk, and those that stood in for it took none.

**Fix.** A denial stands for a command. A command that keeps tokens now also logs whose denials of the machine it has seen, and its own signer's if the budget lets that issue one.
A proposal that closes depots takes the turn of each kept machine that has any other denial, and its plan goes by the same rule.

Ending the mark at a discard would have left the open proposal's case. Always taking the turn would have ended the tokens of one who keeps them just before a removal, as the manual advises.

**Cost.** One more mark for each machine that is kept within the budget, or while it is denied.

**Left.** A signer that repeats its own lone `--keep-tokens` without the flag, and is lost before either is sealed, has only the one denial. If the first command's marks were sealed, the tokens stay.

**Tests.** `TestAKeepOutranksALostSignersRevocationOnlyIfItKnewOfIt`; `record/old-keep-outranks-a-later-revocation`.
