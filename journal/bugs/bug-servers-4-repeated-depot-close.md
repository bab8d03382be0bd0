# A repeated `depot close` revoked later machines

**Found by:** servers-4 and whole-4.

**Showed as:** A repeat after exit code 5 ended a token that was issued after the first closure, and revoked its machine.

**Cause:** The command always made a new closure.

**Fix:** If the depot has a live token or a machine from after its first closure, `--yes` is refused and a person is warned. The hint names the machines that the earlier closure left in.

**Wrong guesses:** None.

**Cost:** A script cannot close a depot that was used again after `depot close` or `token withdraw --depot`, since both log the same record. It must use `token withdraw --depot` and `revoke`. The first fix also caused [refork-2 and refork-3](bug-refork-2-and-3-depot-close-is-refused.md).

**Test:** `TestARepeatedClosureEndsNothingThatCameAfterTheFirst`.
