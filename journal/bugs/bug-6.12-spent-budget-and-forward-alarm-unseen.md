# 6.12: a spent budget showed as full, and the `forward` alarm had no metric

**Found by** independent testing of the daily tools, by a model.

**Showed as** exit 7 from a signer whose `revocation_budget` was 2, and an alarm in `status` that no metric or poll had.

**Cause.** The budget shown left out the cap on signed denials. The metrics and the poll each had a list of alarms that lacked this one.

**Fix.** The budget shown is the lesser of the two, so `signer refill` also picks such a signer. There is `forward_alarm`, its alert, and a condition in `fleet`. The same mistake hid damage found on a machine's disk from `fleet`, and a late rotation from `status`.

The suspicion that revoked agents hold alerts up was true: they went on serving `stale`, `lock_off` and their key's age. One that has departed now serves none of those.

**Tests.** `TestTheBudgetShownIsWhatASignerCanRevokeAlone`, `TestOnlyAMachineThatBelongsHoldsAlertsUp`, `TestARevokedMachineHoldsNoAlertUp`; `revocations/budget-shown-but-unusable`, `monitoring/forward-alarm-has-no-metric`.
