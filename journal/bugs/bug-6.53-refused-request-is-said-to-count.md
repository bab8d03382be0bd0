# 6.53: a request that a signer of 0.7.0 could not read was said perhaps to count

**Found by** independent testing of restores and upgrades, by a model.

**Showed as** exit 5 from `signer remove --stolen --cut-off TIME`, between replacing the program and restarting the signer, with "the approval may have left this signer, and then it counts". Nothing was proposed.

**Cause.** Since 1.24 the request has a field that 0.7.0 refuses. Every failure of that class was worded as a call with an unknown outcome.

**Fix.** That refusal is passed on as it is: restart the signer with this program. Sending the request again without the time would keep code for old programs only, and bring 1.24 back.

**Cost.** The signer must be restarted first, as `dpkg` does. A height as the cut-off works without that.

**Tests.** `TestARequestThatAnotherReleaseRefusedIsNotSaidToCount`; `restores/theft-time-fails-on-a-signer-of-0.7.0`.
