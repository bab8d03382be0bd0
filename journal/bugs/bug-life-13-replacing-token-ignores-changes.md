# A `--replaces` token ignored what became of its machine

**Found by** the reports `life` and `operator` (operator-4), and by testing the core (ballot-14), on real processes.

**How it showed.** After a rename the old machine stayed in. After a move or retag the new one got the earlier depot and tags. After a reinstatement the token admitted nobody.

**Cause.** The signer looked for the old machine only by its first admission and its name, and compared nothing else.

**Fix.** It finds the machine by its identity. The token is `barred` while that machine has another name, or has been changed since the issue and differs from the token in depot or tags.

**Test.** `TestAReplacingTokenIsBarredWhileItsMachineHasChanged`, and `ends/replacing-token-fails-after-a-reinstatement`.
