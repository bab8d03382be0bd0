# The dashboard said other things than the commands

**Found by** the report `dashboard`, in a browser.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| page-1 | All machines were said to enforce a revocation that had been undone. | The card never read reinstatements. | It lists any later reinstatements in place of the count. |
| page-2 | An unsealed suspension was shown as a revocation. | Both block a machine. | It is marked as a suspension. |
| page-3 | A signer was said to resume alone, although it could not give the tags. | The page had its own copy of the words of `show`. | Both use one function. |
| page-4 | A proposal's effect on access was left out, unsaid. | That takes seconds to work out, and the page refreshes often. | The card says so, and names the command. |
| page-5 | A resumed machine was "in trouble" for up to 20 s. | Its last answer stood until the next poll. | A resumption brings that poll forward. |
| page-6 | An empty list of rules looked ordinary, and hid the tests. | The table needed a rule. | It raises an alarm, and shows the tests. |
| page-7 | Tags broke within words on a phone. | The table could not scroll. | It can. |

Of page-5, a machine behind NAT is still called silent while all replicas are down. Of the report's smaller faults, only the search for `a+b` and the row "Resume" during a revocation were fixed.

**Tests.** `TestTheOverviewSaysWhatHasBeenUndone` and `TestTheDashboardSaysWhatRulesAndTagsDo` in a browser, and `TestAResumptionBringsTheNextPollForward`.
