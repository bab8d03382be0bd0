# `depot close` of a mistyped depot succeeded

**Found by.** The list of known issues.

**Showed as.** Exit code 0 and a note, while the real depot stayed open.

**Cause.** Only `token withdraw --depot` checked that the log knows the depot.

**Fix.** Both commands make that check. The closure is sealed all the same, and the exit code is 4.

**What remains.** `--dry-run` gives only the note. A closure on a signer that cannot list the network's tokens still exits with 0.

**Wrong guesses.** None.

**Cost.** One more query for each depot.

**Tests.** `TestClosingADepotThatNeverExistedFails`, `close_again_with_a_reason`.
