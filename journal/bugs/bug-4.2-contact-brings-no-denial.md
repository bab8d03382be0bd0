# 4.2 A contact brought no denial

**Found by** independent testing of the agent, and a review of the code, both by a model.

**How it showed.** A depot came back cut off, and its till talked to an office machine that held a denial. The till went on answering the revoked machine.

**Cause.** At equal heights the dialler hung up on the greeting, before the mark behind it was read. Over four denials were withheld from a contact anyway. Both were savings for full uplinks.

**Fix.** A contact lasts until each end has what the other first showed (`feed/even.go`). Denials are offered by name, and only those that are lacking cross. A machine whose heads are overdue also pings its recent peers, since a live tunnel makes no new contact.
Cost: 8 bytes each way for each open denial when the marks differ, and a link that stays open for a second or two more. See [9.1](bug-9.1-late-depot-never-catches-up.md) for the line's figures. An agent of 0.7.0 still hangs up early, and ignores names, so a contact brings it nothing once five denials are open.

**Tests.** `TestAContactBringsEveryRevocationThatTheOtherKnowsOf`, `TestAContactCarriesOnlyTheDenialsThatOneEndLacks`, `TestAMachineThatIsCutOffKeepsHearingFromAPeer`. From outside: `depots/contact-brings-no-denial`.

**What failed.** At first a node asked for every name that it did not hold open. A late depot then sent each peer all that the peer had settled, 350 kB/s in the lab. Settled names now count as known.
