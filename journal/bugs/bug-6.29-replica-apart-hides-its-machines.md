# 6.29: `fleet` called silent the machines of a replica that was cut off from the others

**Found by** independent testing of the operator's tools, by a model.

**Showed as** silent machines that had the newest head, for as long as the cut lasted.

**Cause.** Blocks reach such a replica through the signers, so its machines stay with it. Polls went only from a source to its followers, and no replica follows a signer.

**Fix.** A server passes a poll to its sources too, so polls take every path that blocks do. The nonce ends loops.

Calling machines `unasked` while any replica is out of reach was the first idea. One dead replica would then have hidden every dead machine.

**Cost.** Each signer sends each poll to the other replicas. A replica answers whoever asked first, so its reports may come by way of a signer.

**Tests.** `TestAPollReachesTheMachinesOfEveryServerToWhichAnyPathLeads`, for all 512 ways to cut five servers; `monitoring/replica-apart-hides-its-machines`.
