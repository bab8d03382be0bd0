# 5.21: a revocation on a full disk lost its depot's closure

**Found by** independent testing of the record against the promises, by a model.

**Showed as** a revoked host that joined again with its depot's token. The signer's disk was full and the replicas were down when it was revoked. No process was killed.

**Cause.** When a disk is mended, the signer starts again inside its process. The fix of 4.7 handed on the denials that the disk had missed, but nothing else.

**Fix.** It also takes on the closings and the withdrawals of tokens, labels and depots that it held. Those are all that a command leaves running to shut somebody out.

**Tests.** `TestASignerThatStartsAgainInItsProcessEndsTheTokensThatItsDiskMissed`; `record/full-disk-forgets-a-closure`.
