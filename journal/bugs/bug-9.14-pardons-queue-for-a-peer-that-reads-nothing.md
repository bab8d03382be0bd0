# 9.14: pardons queued up for a peer that read nothing

**Found by** independent reading of the fix for [KL31](bug-KL31-missed-pardon-blocks-a-machine.md), by a model. It was never released, and was not shown from outside.

**Showed as** a queue that grew by a pardon for each notice that a peer repeated, until the host's own limit on a link's backlog closed the link.

**Cause.** This answer lacked the check that the feed's others have.

**Fix.** A notice goes unanswered while more than 2 MiB are queued for its sender, who asks again on its next link.

**Test.** `TestAPeerThatKeepsAskingForAPardonAndReadsNothingGetsNoMore`, which queued 4.5 MB before.
