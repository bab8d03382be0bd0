# The signer as parts that own their state

**The problem.** `signer.Signer` of 0.9.1 embedded five types that shared one `*base`. Each of its 445 functions could reach both private keys and all
unfinished work, so no reader could tell from a file what might sign. Nine places approved something unasked.

| Option | Result |
|---|---|
| Pure parts that return effects, as `core/sealing` does | Not built. Most of a signer's work is waiting: for a quorum, a disk or a receipt. Effects would have needed a state machine for each wait, where a callback does now. |
| Parts in one package | The compiler then enforces nothing. The five embedded types were that design, and had grown back together. |
| One package for each part, with a shared view that holds no key | Chosen. An import shows what a part can reach, and the keys go only to the constructors that name them. |

The parts take events through a few methods (`Advanced`, `Settle`, `Review`, `Receive`), which `events.go` and `receive.go` call. They act through four services:
the view, the mail, the clock and the outbox. Voting, clocks, mail and the outbox were moved first, with their tests unchanged. Revoking and approving were then written anew for version 4 of the rules.

## Decisions in the new parts

- **A caller is answered from the state, and never from a receipt.** The log spends a hold's ticket whatever the hold names. In the crash test, 2 to 4 of 25 seeds
  had a restored signer use a ticket twice. The command is then told to ask again.
- **A signer watches each machine that it blocks, in a row of its own.** The blocklist reports a hold whose ticket went to another hold, but not one whose ticket was burnt,
  since that is what a release is for. A signer that was cut off during its release would have lost a revocation in silence. It stays quiet only if it held the proposal of the release, and had signed before that came.
- **The same request joins an open proposal by what it does, and not by its digest.** A reason's salt is random, a suspension names the height at which it was written, and a reinstatement has its
  proposer's vouch. The first idea, to derive the salt from the text, would have let anyone on the path guess the text.
- **A discarded proposal is its own record.** 0.9.1 kept a row for each discarded signature, for ever, because approvals had no epoch. A cancellation now matters only until its epoch ends.
- **A list signs a slot and two bytes of its occupant.** A thief can make up an identity that fits those in 65,536 tries, and show it under a harmless name. So an approver compares each shown machine with the one in that slot.
- **A wait for a return outlasts a change of authority,** though the votes do not. Otherwise a network that changes something every hour would never return a ticket.

## A wrong guess

A cancellation was first ignored for anything that nodes already enforce. But the log does heed one for a release. A release that a lagging signer completed with a discarded
approval would have frozen its key, and never been sealed. Signers now drop that approval, so the proposal shows that it needs another.
