# K43: a lying machine filled the flood of questions to the signers

**Found by.** The project's records, and then in the simulator.

**Showed as.** With the replicas off, one member asked without end, and a machine that had lost state got no answer.

**Cause.** A node floods 64 questions in 15 s, and a question did not prove who asked it.

**Fix.** A machine that has waited about 7 s also floods a question that its identity key has signed. A node takes 32 of those in 15 s, and at most two from one member.
It takes only a question that is dated later than that member's last, so a replay uses up nobody's room. Nodes of 0.9.0 skip the new message, and still pass on the unsigned question.

**Wrong guesses.** Room for each neighbour fixes little: one hop later, the honest question and the liar's come from the same neighbour.

**Cost.** A new message, of kind 59, which carries a credential. Signers answer a machine that has waited so long twice.

**What remains.** Sixteen lying members can fill the new room. A machine has only the unsigned flood if its credential is not current, its clock has gone back since an earlier wait, or its only paths are through nodes of 0.9.0.
A liar that passes a question on first can still drop the answers that come back that way.

**Tests.** `TestALyingMachineLeavesRoomInTheFloodForOthers` and `TestG6AMachineThatFloodsQuestionsKeepsNoOtherWaiting`.
