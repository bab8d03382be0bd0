# KL13 A flooding address kept half of a busy node's turns, and false claims spent the servers' allowance

**Found by** a reading of the lobby, by a model, and shown in the model of `lobby_test.go`.

**How it showed.** After a rush, 2,772 of 10,846 calls failed beside one address that always had greetings waiting, and 506 without it. Among 256 addresses that claimed to be servers, a signer waited 5 s.

**Cause.** All callers that were set aside shared one turn for each of the flooder's. A claim cost its maker nothing.

**Fix.** A round gives each address that is set aside one turn, and no address gets more than four in it for new greetings. Half of the servers' allowance is kept from addresses whose last claim, within ten minutes, was not proved (`host/lobby.go`).

**Cost.** While others are set aside, the fifth new caller behind one NAT waits for the round's end, or is set aside too.

**Wrong guess.** That a flooder is known by holding several greetings. A full lobby sheds all of them but one, and it then passed for a new caller each time.

**Left.** Claims from over 50 fresh addresses a second still spend the allowance. Servers then queue as new callers do.

**Tests.** `TestAnAddressThatAlwaysHasGreetingsTakesOnlyItsShareAfterARush` and `TestServersGoFirstThoughOthersKeepClaimingToBeOnes` failed before. `TestNewCallersBehindManyNATsAreAnsweredPromptlyAfterARush` bounds the cost.
