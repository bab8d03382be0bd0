# resign-1: a held release lost to its own denial

**Found by.** The report resign-1.

**Showed as.** A signer without a link completed the release of a mistaken revocation. On its return the revocation was sealed first, and a good machine erased its keys.

**Cause.** The fix of [recheck-2 and recheck-3](bug-recheck-2-and-3-old-nodes-keep-a-void-release.md) held such a release until a quorum had confirmed the head. The denial left on the first link, and that quorum sealed it.

**Fix.** The hold is gone. A release leaves as soon as it has its approvals.

**Wrong guesses.** Holding the denials too helps only if the same signer has both. After an outage another signer's denial would still win.

**Cost.** recheck-2 and recheck-3 are open again. They take nodes of 0.9.0, a discarded release, and an approval of it on a signer that has missed the discard.

**Left.** If one signer returns with the denial just as another returns with the release, the first to arrive wins, as before the hold. The script with `outage` lost that race in 1 run of 5, and in 2 of 4 before the hold.

**Test.** `TestAReleaseThatIsCompletedOutOfReachOutrunsItsDenial`, `revocations/held-release-loses-to-its-denial`.
