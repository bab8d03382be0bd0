# review-9: signers approved settings that nothing enforces

**Found by.** The report review-9, by reading.

**Showed as.** Approvers were told that a proposal would enforce access rules or revoke silent machines. No command makes such a proposal, so it takes one from another build.

**Cause.** The log's format has room for access rules, tags and expiry, and verification asked only that they were well formed.

**Fix.** A proposal that changes any of the three fails verification, on cold signers too. `policy set --rules --end-old-agents` now gives both of its notes.

**Wrong guesses.** None.

**Cost.** None. The log's rules are unchanged, so a block with such a change still replays.

**Test.** `TestNoSignerApprovesASettingThatNothingEnforces`.
