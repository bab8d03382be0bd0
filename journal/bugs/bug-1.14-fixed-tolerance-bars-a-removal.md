# 1.14 A fixed tolerance barred a stolen signer's removal

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With four signers and `--tolerance 1`, `revoke-keys` was refused, and in an outage no change of policy could come first.

**Cause.** The next authority kept a setting that three signers cannot meet.

**Fix.** Such a removal, and any renewal, lowers a fixed tolerance or number of approvals to the most that the rest allow. The plan shows it. Cost: the operator raises it again after adding a signer.

**Tests.** `TestAStolenSignersRemovalLowersAFixedPolicyThatTheRestCannotMeet`. From outside: `fixed-tolerance-bars-removal`.
