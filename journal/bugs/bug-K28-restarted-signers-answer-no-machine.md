# K28: restarted signers answered no waiting machine (narrowed)

**Found by.** The project's records, and then on real processes.

**Showed as.** The replicas were off and the signers were restarted. A machine that had lost its journal passed no traffic until a replica was back.

**Cause.** A signer could not tell a restart from a restore, and calls the roll only through replicas.

**Fix.** A signer that has caught up, and is then stopped, leaves a hash of its head, vote and open denials on the tmpfs. Its next start removes that file.
If the hash matches the store and under 10 s have passed, the signer has lost no more than in a short pause, and so it answers machines. It still votes only after a roll call.

**Wrong guesses.** Since [K7](bug-K7-thief-and-lagging-signer-end-a-wait.md) a machine needs about a quorum of answers, so its question looks like a roll call. Letting every starting signer answer was tried, and undone.
Restored signers then ended a wait without a sealed revocation, in the `restored` case of `TestSignersThatRestartWithoutAReplicaAnswerAWaitingMachine`.
A quorum proves something only of signers that remember their votes.

**Cost.** One small file in `/run`. The packaged service gains a runtime directory for it.

**What remains.** After a kill, a reboot, or a stop or pause of 10 s, [the signer still cannot tell](../forks-that-cannot-be-told.md#k28-restarted-signers-answer-no-machine-while-no-replica-runs).
The script's first form stays open, because the machine's reboot there empties `/run` for the signers too.

**Tests.** `TestWithoutAReplicaARestartedSignerAnswersOnlyIfItHasLostNothing`, `TestAFarewellServesOneStart`, and `servers/restarted-signers-answer-no-machine same-boot`.
