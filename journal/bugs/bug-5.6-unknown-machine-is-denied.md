# 5.6 `why`, `audit` and its own identity denied an `unknown` machine

**Found by** independent testing of restores, by a model.

**How it showed.** `why` said that it may not talk, `audit --machine` that the log had no such machine, and its identity was found neither before nor after it was revoked.

**Cause.** Only look-ups by name used the credential that the server had from before. `why` took all but `trusted` for refused, and `audit` dropped every name at a gap.

**Fix.** Look-ups by key use that credential too. A new row leads from the identity to the stand-in that it went with, so the signer also refuses that identity a second admission. The row decides nothing in a block, since servers know different things.
`why` exits with 5 when it cannot tell. `audit` carries names across a gap, and says when a name has gone or may be a nameless machine's (KE3). Cost: two small rows for each stand-in that goes.

**Tests.** `TestAnUnknownMachineKeepsItsKeys`, `TestAuditKnowsWhoAStandInIsAndWhoHasGone`, `TestScripts/recover`. From outside: `recovery/unknown-machine-called-absent` and `recovery/unknown-machine-loses-its-identity`.

Filing the former machine under its real identity was the first idea. The directory counts those rows and judges blocks by them, so servers would have disagreed.
