# A ticket that is used twice

## The problem

A signer that was restored, or that had forgotten an unsealed rename, could sign a hold on a ticket that the log then spent on something else.
Every node ended the hold and raised `lapsed`, so a stolen machine that had been blocked was back in (doubts-8, doubts-9).

## The options

| Option | Result |
|---|---|
| Store the outbox. | It mends the rename, and not the restore. |
| Turn the hold into a leftover order. | Only a dismissal ends that, and the runbook for a thief ends its holds with a release. |
| **Keep the hold, as one that the log cannot seal.** | Chosen. It is two lines in the hold's rule, and the alarm, `fleet` and the release already handle that state. |

A node takes no new hold on a ticket that its whole head shows spent, and never passes such a hold on. So a thief still blocks one machine for each
ticket on each node, which the model now checks ticket by ticket. The thief can choose another machine on each node, and those blocks last until the release.

Suspensions still lapse. A node that has jumped over a suspension and its resumption cannot tell that from a lost ticket, and would block a good machine for good.

## What is left

- A signer hears of a hold that only machines keep when someone runs `fleet`. A bulletin would tell it at once, but servers of 0.10.0 refuse a new topic.
- A machine's disk may still have a hold that lapsed under 0.10.0. If that machine is still in and the signer was never released, the upgrade puts the hold back in force, with the alarm.
