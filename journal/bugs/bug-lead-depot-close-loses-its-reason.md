# A repeated `depot close` did not make up for a lost reason

**Found by:** Lead 4 of the report whole, and lead 3 of the report api.

**Showed as:** Once the machines had gone, a repeat exited with 0 and logged no reason. A mistyped depot was closed without a word.

**Cause:** The repeat looked only at machines that were still in.

**Fix:** It also notes those that were revoked since the first closure, unless the depot has been used again. It names a depot that never had a machine, and still succeeds, since such a depot may have tokens.

**Wrong guesses:** None.

**Cost:** `token withdraw --depot` logs a closure too, so a machine that was revoked without a reason after that can get the reason of a later `depot close`.

**Test:** `close_again_with_a_reason.txtar`.
