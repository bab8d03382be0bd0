# resign-2 and resign-3: a repeated `depot close` revoked later machines again

**Found by.** The reports resign-2 and resign-3.

**Showed as.** A repeat with `--yes` revoked a machine that had joined after the closing, if a cut-off signer had since sealed its own closing, or if 0.9.0 had made the closing.

**Cause.** The fix of [refork-3](bug-refork-2-and-3-depot-close-is-refused.md) marked each closing with a second record, and the guard went by the height at which the last mark was sealed. That can be much later than the command, and 0.9.0 logs no mark.

**Fix.** The mark is gone. The guard goes by the depot's first closure. One that was sealed late counts from the first token that it spares.

**Wrong guesses.** Counting an unmarked closure only if revocations followed it would miss an interrupted closing, which is the kind that gets repeated.

**Cost.** refork-3 is open again: `--yes` is refused if the depot was used after `token withdraw --depot`. A depot's second closing also takes a person to finish it.

**Test.** `TestEverySignerGoesByTheFirstClosureOfADepot`, `TestAClosureThatIsSealedLateCountsFromTheFirstTokenThatItSpares`, `tokens/late-closing-disarms-the-guard`, `resign/closure-of-the-last-release-is-not-guarded`.
