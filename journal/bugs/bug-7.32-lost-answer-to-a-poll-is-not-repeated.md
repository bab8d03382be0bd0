# 7.32: a machine does not repeat a lost answer to a poll, and starting signers wait 40 s for it

Seen only in the simulation.

**Found by** `TestLargeBlocksAndFaultsOnThinLinesBetweenServers/27`, during a change that made each proposal's mail one byte longer. The byte only
changed the course of the storm, and today's code does not take that course with or without it.

**Showed as** seven signers that did not vote until 51.1 s, after a storm that ended at 8.9 s. The large blocks that had queued up then missed the minute.
Each signer said that it waited for a machine in the depot `south`. That depot had one machine, behind NAT, so only the replicas' poll could get its word.

| Time | At that machine |
|---|---|
| 11.96 s | It has restarted, and asks a replica for sources. The replica polls each machine's link as it opens. |
| 11.98 s | The report is ready, after the 20 ms of gathering. That link has closed, so the report is dropped. |
| 11.97 to 26.1 s | The poll comes 12 more times, from all three replicas. Each copy is ignored. |
| 30.02 s | It has forgotten the poll. It opens a link to ask for a dial back, is polled there, and gets its reply in 2 ms. The report again finds its link closed. |
| 33.9 to 44.5 s | Nine more copies are ignored. |
| 50.05 s | It takes the poll on a link that lasts, and answers. The signers vote a second later. |

**Cause.** `census.onPoll`, in `feed/poll.go`, ties a poll to the link that brought it first, and ignores its nonce for 15 s, whatever became of the answer.
A replica makes the nonce from those of the waiting signers, so its repeat every 8 s has the same one, as have the other replicas' polls. One lost answer thus costs
15 to 23 s. An agent first asks for a dial back about 20 s after its start, which tends to fall just after it has forgotten the poll, and so loses the second answer too.

It takes signers that start together, and a depot whose word they need and in which they can dial no machine. Nothing is lost or answered wrongly:
sealing begins late.

**Tried.** A machine forgets an open poll when a copy comes and the first link has closed. The storm then passed, with the first signers voting at 13.0 s, and the test below
took 8.1 s. That confirms the cause, but it was not kept, since it is no whole fix:

- A source could get round the limit of 32 polls in 15 s by reconnecting.
- The machine's followers would still ignore the copy, so their reports would stay lost.
- An answer that is lost on a link which the machine still takes for open would not be repeated.

**Fix.** A machine keeps up to 1,024 of the reports that it has sent up for a poll. If the link that brought the poll has ended, it sends them again on the next link that repeats the poll, three times at most.
Doing so for a second link of the same node too, while the first is open, made machines answer twice. So an answer that is lost on a link which the machine still takes for open costs up to 23 s as before, and the signers' wait now ends after 20 s.

**Test.** `TestALostAnswerHoldsStartingSignersOnlyUntilTheNextPoll`, in `internal/sim/fleet`, needs no storm. The signers vote after 8.1 s, also if the machine's first answer is lost with its links. That took 42.2 s. The limit is 12 s.

**Wrong guesses.** The hijack, the added signer and the thin lines. The test has none of them.
