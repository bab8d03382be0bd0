# 5.66 A removed thief's denial outranked a later `--keep-tokens`

**Found by** independent testing of the fix of [5.49](bug-5.49-old-keep-outranks-a-later-revocation.md), by a model.

**Showed as** a depot's tokens that ended though the last command kept them. It was given on a signer that had been off during an earlier theft.

**Cause.** Every denial that a signer had ever seen in force stood for a command, also one that a stolen signer's removal had ended.

**Fix.** Once that removal is sealed, such a denial counts only if the heir has chosen it ([5.64](bug-5.64-thiefs-denial-seals-a-rejected-proposal.md)), or this signer held it before the cut-off.

**Left, by reading.** If the choice is lost in the mail, and an operator completes that revocation by hand on a signer that got the denial only after the cut-off's block, an older keep can stand.

**Tests.** `TestAThiefsEndedDenialOutranksNoKeep`; `record/ended-denial-outranks-a-later-keep`.
