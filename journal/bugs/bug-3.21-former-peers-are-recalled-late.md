# 3.21 After a new join, the peers of an earlier run were judged late

**Found by** independent testing of hosts, by a model.

**How it showed.** A machine joined again with no reboot. The next block reset a sound connection with an address's new holder, or an old connection reached that holder first.

**Cause.** The record of earlier peers was taken up only at a review with a credential, and a join brings the credential after its review.

**Fix.** They are judged at every head, with or without a credential, and taken up before anyone is let in (`agent/former.go`). It costs nothing.

**Wrong guess.** Taking them up at the first contact alone ended the leak, and then reset the very connection that made the contact.

**Tests.** `TestAnEarlierRunsPeerIsPartedFromBeforeItsHeirIsLetInAndNotLater`. From outside, `connections/rejoin-resets-a-sound-connection`, also with `leak`.
