# 7.15: a large proposal never left a signer on a thin line

**Found by** independent testing of the core under load, by a model.

**Showed as** 3.7 MB sent in a minute for a proposal of 230 kB, which no other signer had.

**Cause.** 7.4 closed the links in mid-frame. Then each other signer, through each replica, said that it lacked the proposal, and each was queued a copy.

**Fix.** That of 7.4, and `Repeater.SendWrapped`: one body is on a link once at a time, whoever it is from or for. Replicas pass mail on in the same way, which protects a recipient on a thin line.

**Cost.** A signer whose copy was dropped asks again within about 10 s. The first broadcast still goes through every replica, since any may drop it.

**Result.** The script's proposer sent 0.7 MB, and a lone revocation then took 0.9 s.

**Tests.** `TestALargeProposalCrossesAThinLineOnceForEachReplica`; `e2e/outside/approvals/proposal-never-leaves-thin-line`.
