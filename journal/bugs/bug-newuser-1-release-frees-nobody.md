# newuser-1: a lagging signer's release freed nobody

**Found by.** The report newuser-1.

**Showed as.** A release was approved and sealed, and the mistaken revocation was sealed too.

**Cause.** The proposer had missed a change, so its release ended only the denials of the epoch before. The approver knew better, and did not check.

**Fix.** A signer refuses a release from an earlier epoch if that lets no machine back in there, and says to propose it again. The plan of any release lists the machines that it leaves blocked.

**Wrong guesses.** None.

**Cost.** A release that a change has overtaken must be proposed again if only machines hold the denials. If every approver has missed the change, none can tell.

**Test.** `TestAReleaseForAnEarlierEpochThatFreesNobodyIsRefused`, `revocations/release-from-a-lagging-signer-frees-nobody`.
