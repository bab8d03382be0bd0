# storm-4: a lost refill ended an honest revocation, and its signer's budget for good

**Found by.** The report storm-4.

**Showed as.** A signer spent its budget, was refilled, and denied a machine. A restore lost the refill. Once the fork had healed, the machine talked again.
If the denial's epoch was above the live one, the signer could never revoke alone again.

**Cause.** Two rules take a denial beyond a spent budget for proof of theft. Nodes end it if its epoch began without a refill, and the leader seals it as postdated if its epoch has not begun. Both assume one history.

**Fix.** Neither rule applies if the log has superseded a branch since the epoch in which the budget was spent began. The denial stays in force, raises `unsealed`, and is sealed after the next refill.
A machine's denials reach the leader before its branch does. So the leader also holds a postdated denial back for 3 s, and for as long as it has a branch to supersede.

**Wrong guesses.** Asking approvers to repeat the refill comes too late for both rules, and would keep the lost branch's machines from later revocations meanwhile.
Sparing every denial after a joint restart needs no timer, but gives a thief the same benefit after each power cut.

**What remains.** Until a machine shows the branch, the leader cannot tell the denial from a thief's, and G4 has it end that within seconds. So the fault stays if the denial comes over 3 s before the branch.
If the live budget was only partly spent, denials beyond what is left still end, with the `lapsed` alarm.

**Cost.** A thief's postdated denials end 3 s later. After a fork, those of a signer whose budget was already spent need `signer release`.

**Test.** `TestADenialThatFollowedALostRefillStaysInForce`, `TestADenialThatFollowedALostRefillIsSealedAfterTheNextRefill`, and the find's script, also with `twice`.
