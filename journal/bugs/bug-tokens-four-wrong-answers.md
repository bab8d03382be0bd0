# Four wrong answers of the token commands

**Found by** independent testing of the fixes to joins and tokens, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `token create --depot ""` gave a token for any depot | An empty flag was taken for an absent one | It exits with 2, as do `permit create` and `token fetch` | `TestAnEmptyDepotIsNotAnyDepot` |
| A `join` that `leave` had abandoned said that the agent keeps trying | Any agent that was not ready got that hint | One with no join under way is said to have none | `TestAnAbandonedJoinDoesNotSayThatTheAgentKeepsTrying` |
| A new command line blamed `--dir`, with exit 2, when the signer still ran 0.7.0 | A missing route was always taken for the wrong role | A server of the right role that lacks a route or a field is to be restarted, with exit 5 | `TestASignerOfAnotherReleaseIsToBeRestartedAndAnotherRoleIsAMistake` |
| A signer that lagged on a thin line failed `token create` at once | Only the wait after a start was waited for | `token create` and `permit create` ask again while the signer says that it is behind | `TestATokenWaitsForASignerThatIsBehindAndIsNeverAskedForTwiceOtherwise` |

Cost: on a signer that cannot catch up, those two commands take all of `--timeout` to exit with 5. The last fix was not run on a thin line.
