# 6.11: `fleet` and the dashboard called machines silent that nobody had asked

**Found by** independent testing of the daily tools, by a model.

**Showed as** a silent newcomer in `fleet`, a whole silent fleet on a dashboard whose signer had restarted, and the same with every replica down (KW8).

**Cause.** The census had no notion of who had been asked: any machine without an answer was silent.

**Fix.** It keeps the last poll that could reach the fleet. A machine that joined later, or any if there is no such poll, is `unasked`. The dashboard asks afresh when its node is a new process or has its replicas back. Scripts that add up `confirmed`, `behind` and `silent` must add `unasked` and `shut_out`.

A replica that lies can still drop polls. No fix is possible: that is the same to the asker as a machine that is off.

**Tests.** `TestOnlyAMachineThatWasAskedIsSilent`, `TestTheDashboardAsksAgainAfterItsSignerRestarts`; `monitoring/fleet-calls-newcomers-silent`, `monitoring/dashboard-after-a-signer-restart`.
