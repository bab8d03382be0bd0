# dashboard-1 to dashboard-10: the dashboard contradicts the commands

- **Found by:** the report on the dashboard in a browser.
- **Cause in common:** the page had its own wording for proposals and machines, and its own idea of which answers count.

| Find | Showed as | Fix | Test in `e2e/observe` |
|---|---|---|---|
| 1, 9 | A machine's page stayed "trusted", and lacked the time and reason of a revocation. | Every page refreshes, and has `show`'s rows. | `TestAMachinesPageFollowsItsRevocation` |
| 8 | The search hid revoked machines. | It uses `list`'s workflow for every state, and also lists like names under an exact match. | The same |
| 2 | A removed signer called every machine silent. | Such a signer does not count as reaching the fleet, and calls nobody. | `TestARemovedSignerCallsNoMachineSilent` |
| 3 | Machines that had not been asked counted as lacking a revocation. | Only answers to polls since that revocation count, and only machines that those asked. | `TestAMachineThatWasNotAskedDoesNotLackARevocation` |
| 4 | A stopped machine stayed current for two polls, and in `fleet --cached` for good. | The census outdates an answer once a later poll has gone quiet, and gives the answers' time. | `TestAnAnswerIsOutdatedByTheNextPoll` |
| 5, 6 | A proposal lacked its warnings, and `enable` did not say that it locks. | The page and the commands share `service.DescribeReview`. A change that ends every secret says what that does. | `TestTheDashboardSaysOfAProposalWhatTheCommandDoes` |
| 7 | A dead replica was not named. | A node that misses a replica dials them with `doctor`'s code. | `TestTheDashboardNamesAReplicaThatIsDown` |
| 10 | The latest revocation led with an item that the log had refused. | A log entry lists the machines that it revoked. | `TestTheLatestRevocationNamesOnlyWhatItRevoked` |

- **Wrong guess:** that it was enough for a removed signer not to count its polls. Its direct calls were accepted and left unanswered, which also counted as silence.
- **Cost:** an open search is run again each second.
