# refork-2 and refork-3: a first `depot close` was refused

**Found by.** The reports refork-2 and refork-3.

**Showed as.** `depot close --yes` was refused if the depot's tokens had ever been withdrawn and the depot used since. It also failed on a signer of 0.9.0 that had yet to be restarted.

**Cause.** The guard against a late repeat took any closure in the log for an earlier `depot close`, and asked for it by a route that 0.9.0 lacks.

**Fix.** On a signer of 0.9.0 the command goes on without the guard.

**Wrong guesses.** A second record that marked each closing let repeats revoke later machines ([resign-2 and resign-3](bug-resign-2-and-3-repeated-closing-is-not-guarded.md)), and was undone. A new field in the closure would need a new version of the log's rules.

**Cost.** None.

**Left.** refork-3. A person can leave out `--yes`, and a script can use `token withdraw --depot` and `revoke`.

**Test.** `TestADepotIsClosedOnASignerThatIsYetToBeRestarted`, `refork/depot-close-fails-before-the-signer-restarts`. `tokens/first-closure-is-taken-for-a-repeat` is the expected failure.
