# Continuing the log when no server has its blocks

## The problem

With every server restored from a snapshot 400 blocks old, 0.5.0 sealed a rival chain and lost 481 of 501 acknowledged updates. Servers now
stop instead, and something has to start them again. Machines hold a sealed head and a roster, but signers judge a block by the
directory: whole credentials, names, former identities and token uses. After a loss each server has a different part of that, or none.
If one signer knows that a name is taken and the leader does not, they disagree on a block for good.

## The directory after a gap

These were compared on paper. Only the last was built.

| Option | Against |
|---|---|
| Each server keeps what it has, and credentials spread between servers outside the log | Signers disagree until the spreading ends. It needs a second sync protocol, and an audit cannot check the later blocks. |
| The recovery names a base height, and the directory is the one at that height, less what the roster disproves | A server with more blocks than the base must go back, and one with fewer depends on someone keeping them. |
| The recovery carries every credential that was collected | It waits for machines, is 10 MB for 40,000, and still needs a way in for those that were off. |
| **The directory begins again, and credentials return as updates** | Every credential is logged once more, also after an override that lost nothing. |

A slot without its credential holds a stand-in, made from the roster's entry. So revocation, budgets, approvals, receipts, `list` and `fleet` needed
almost no new code. What a server's own disk knew only names stand-ins, and feeds the updates.

A restored credential is accepted even if its name or node key has been given out meanwhile. Refusing it would let anyone who took the
key keep that machine from rotating. The indexes hold one slot for each name, so a directory that was loaded and one that followed
the blocks would have disagreed once one holder left. Both now keep a list of such slots.

## Crossing

Crossing unaided and approving afterwards would have kept proposals and mail unchanged. But a server that has the blocks may come seconds later,
and the others would then have to go back. So nothing is written before the approvals, and the proposal carries its own checkpoints.
The approval names the least height and the epoch, not one head: a block that signers are locked on, or a higher head found later, costs no second round.

An approved recovery proves itself for ever, so it cannot alone end the start-up wait: after a second restore, a replica could replay it.
An expiry would read clocks. Instead a signer whose operator has just acted answers the others' roll calls, and signs their nonces.

## What went wrong

- The simulation revoked a machine that had gone in the gap, and got "no such machine" where a repeated revocation otherwise succeeds (10 of 150 seeds).
  The roster proves that it is out, so that now counts as done.
- In 2 of 1,500 seeds all servers lost power just after the recovery, while a depot's only machine was off. They waited for that depot, as they should. The test's
  operator had stopped too early, and now repeats the command until the signers vote. Nothing tells such a start from a restore to that moment.
- That repetition hid that only an approver's own run kept the word alive: restarting the signers one by one left them waiting. Now each passes it on.
- With one of four signers gone and a depot off, a second that restarted waited, and the two that voted refused to approve, since they had the log. Nothing could be sealed.
- A replica that kept offering a head went to the front of the sources each time, so no machine was ever asked for the roster. Sources now take turns.
- A revocation made during the outage was refused after the recovery, since its machine had a stand-in, and stayed a denial for good. Its signer now revokes the stand-in.
- `recover`, run a moment after a start, proposed a recovery although the wait was about to end by itself. With nothing known to be lost, it now waits 3 s first.
- I guessed that restarting a machine would leave it without blocks. It keeps them on disk, and the servers took them from it with no recovery.

## Denying a machine by its entry

At first a signer could deny only what its own log held, and a stand-in's denial counted as settled at once, since no entry matched it. These were compared on paper.

| A denial names | Against |
|---|---|
| The entry's fingerprint | The thief gives its credential after the recovery, rotates, and is back in. |
| The entry's 16 bits of occupant | One later occupant in 65,536 is locked out. |
| A credential fetched from the machine | A thief need not answer. |
| **The occupant and the roster's height** | Chosen. A credential that is current and was admitted by then held the slot then. |

All three values fit in the stand-in's identity, so no format changed. After a recovery the log takes such a target for the real credential too, or returning credentials
would keep voiding the approvals of a large revocation. If the blocks turn up instead, the rules stay at version 1: the issuer signs again, and approvers approve again unasked.

The simulated machine was one that the old disks knew, so only the real binary showed that the denial went nowhere: servers judged readers by their own log,
and withheld it from every machine. They now judge machines, and signers dial them, by the fetched roster.
