# `recover` called running depots behind NAT silent

**Found by** checks from outside, by a model (KR6).

**Showed as** a list of silent depots that had two which `fleet` heard.

**Cause.** The survey only dialled. The poll that reaches machines through the replicas was used while signers wait to start, and not once they are known to be behind.

**Fix.** The survey polls the whole fleet, as `fleet` does. An answer counts if the signer knows the machine's identity and the surveyed roster still has it.

**Left.** A machine behind NAT whose identity only lost blocks had cannot be told from a replica's forgery, so its depot is still listed if it has no other. That errs towards a warning.

**Tests.** `TestASurveyHearsMachinesThatCanOnlyDialOut`. Script: `recovery/recover-calls-nat-silent`.
