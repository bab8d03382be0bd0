# 8.5 and 8.6: traffic for dead addresses kept a machine from healthy ones

**Found by** independent testing of machines and of the connectors, and a review of the code, by models.

**How it showed.** A sweep of the mesh's range, or a monitor that polled 5,000 machines that were off, left its machine unable to call a healthy peer. With 60 such
machines, one that had moved was not found.

**Cause.** Five limits each refused the newcomer and kept what had failed.

| Limit | Now |
|---|---|
| 4,096 addresses that wait for a peer | The one that has waited longest gives way. |
| 4 MiB of held packets | The address that has held some for longest loses them. |
| 1,024 new wants in 5 s, and 8,192 in all | The first is gone. At the second, the oldest that nobody waits for gives way. Traffic begins at most 256 for slots that the roster proves empty. |
| 1,024 open dials | 2,048, and one that is unanswered after 1.5 s gives way. From 512 on, machines that have failed lately share 200 a second. |
| The budget for dialling keepers | A keeper that has not answered is dialled only while more is left than any other prompt needs. One that holds a hint is dialled as soon as there is room, and not dropped. |

**Cost.** Up to 2,048 open dials. Among N dead machines that are all polled, one that comes back is called within N/200 s, unless it calls first or `ping` asks for it.

**Tests.** `TestAddressesThatDoNotAnswerGiveWayToANewOne`, `TestTrafficForAddressesThatDoNotAnswerKeepsOutNoMachineThatDoes` and
`TestSearchesForMachinesThatAreOffLeaveDialsForOneThatHasMoved`. The last passed on the old code until its searches began one after another.
From outside: `calls/off-machines-crowd-out-calls`, `calls/sweep-blocks-first-contact`, `calls/many-dead-addresses-block-new-peers` and `calls/moved-peer-lost-among-dead-ones`.
