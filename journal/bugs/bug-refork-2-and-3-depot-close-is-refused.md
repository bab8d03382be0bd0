# refork-2 and refork-3: a first `depot close` was refused

**Found by.** The reports refork-2 and refork-3.

**Showed as.** `depot close --yes` was refused if the depot's tokens had ever been withdrawn and the depot used since. It also failed on a signer of 0.9.0 that had yet to be restarted.

**Cause.** The guard against a late repeat took any closure in the log for an earlier `depot close`, and asked for it by a route that 0.9.0 lacks.

**Fix.** `depot close` logs a second closure, up to height 0, as a closing under 0.8.0 does when it is migrated. The guard goes by the last of those, on any signer. On a signer of 0.9.0 the command goes on without the guard.

**Wrong guesses.** A new field in the closure would need a new version of the log's rules.

**Cost.** `log` shows two `close-tokens` entries for each closed depot. A repeat of a closing that 0.9.0 began is not guarded, as it was not on 0.9.0.

**Test.** `TestEverySignerTellsTheLastClosingOfADepotFromAWithdrawal`, `TestADepotIsClosedOnASignerThatIsYetToBeRestarted`, `refork/first-closure-is-taken-for-a-repeat`, `refork/depot-close-fails-before-the-signer-restarts`.
