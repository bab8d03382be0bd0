# One signer's repeat did not end an overtaken suspension

**Found by** the report `core`, on real processes.

**Showed as** machines that were `trusted` after `resume`, and that `web` still refused.

**Cause.** Only an approved suspension fulfils an order, or one signer could end it. The signer that repeated the command did not know of the order.

**Fix.** Signers mail each other the overtaken proposals that they enforce. Once such a machine is suspended, they vote to leave its resumption to approvers, which fulfils the order. [The design](../overtaken-denials.md).

**Left.** If only machines hold the order, no signer hears of it. `proposal dismiss` then ends it.

**Tests.** `TestOneSignersRepeatEndsAnOvertakenSuspension`; `repeated-suspension-stays-unsealed`.
