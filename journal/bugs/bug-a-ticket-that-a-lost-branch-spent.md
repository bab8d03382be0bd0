# A revocation missed the machines of a lost branch

**Found by.** `TestG5ADenialReachesBothBranches`, on one seed in a hundred, after an unrelated change had shifted its random draws.

**Showed as.** While a change of authority kept two branches apart, the lost branch's machines never enforced a new revocation.

**Cause.** The restored signer chose a ticket that the lost branch had spent on another machine. A hold on a spent ticket has ended, since a thief would otherwise get two machines for one.

**Fix.** The signer holds the rival's head, so it now chooses among the tickets that both branches have unspent. `TestG5ADenialTakesNoTicketThatTheLostBranchHasSpent` fails without that.

**Left.** A signer that has not yet heard of the rival cannot know, and never signs a hold again unasked. Those machines get the revocation with the heal.
