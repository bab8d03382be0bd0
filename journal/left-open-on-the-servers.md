# What is left open on the servers, and why

Only the first of these was tried. The others were judged by reading the code.

## Restored servers that stay apart

Restored servers seal their first block while the machines of the lost branch come on. Each server takes whichever block of that height reaches it first, and none ever gives a block up.
`TestRestoredServersComeTogetherThoughALostBranchReturnsAsTheySeal` starts the two within a second of each other, and 11 of 200 seeds leave servers apart.
In a first version of the test, 17 of 200 did: 14 left one replica behind, two left a signer, and one left two of the three replicas.
In all 11, starting those servers with empty stores brought them together, with the revocations of both branches.

| Option | Against |
|---|---|
| Followers and signers take no blocks from machines | That is how restored servers get lost blocks back, also while no leader runs. |
| A server sets its store aside once the log has superseded its head | It would mend the cases in which a quorum goes on. With most replicas apart nothing is sealed, so nothing is superseded. It also lets the network erase a server's store. |

## The others

| Find | Why it stays |
|---|---|
| ballot-13: an admission is sealed after its token was listed as expired | The request came in time. Voters read no clock, and a signer that dropped the admission could not recall the copies that replicas hold. It would also refuse machines that asked in time during an outage. `token withdraw` is the way to be sure, since the log orders that. |
| quorum-7: no signer's alarm for a denial that only machines keep | Servers of 0.10.0 refuse a bulletin of a new topic. The signers' own polls bring the machine's alarm only every six hours, so an alarm from those would be that late, and outlast its cause as long. |
| doubts-16: a lower budget takes no ticket away | [Two runs look the same](overtaken-denials.md#not-fixed-a-lower-budget-doubts-16). |
| operator-2: a kept machine loses the thief's tags | The rules take them off in the removal's block, so it needs new rules. |
| doubts-18: a machine that lost blocks reinstated while it was off | Its credential has a vouch that only the lost blocks had. Revoking and reinstating it again was tried, and is refused for that reason. It must join again. |
| filter-1: an agent's restart forgets refused calls | Agents would have to store them. [New rules or tags no longer do](bugs/bug-filter-1-trial-forgets-refused-calls.md). |
| filter-2: a UDP stream that both ends began | To each end the other's packets look like answers. Callers would have to report too, in a new form that tells the two apart. |
| filter-9: a cut-off machine keeps its DNS name | The roster does not say who vouched for a machine, so an agent learns that only in a contact. Revoking the machine frees the name. |
