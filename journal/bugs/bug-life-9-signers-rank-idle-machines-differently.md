# No idle machine ended once signers ranked the dead ones differently

**Found by** the report `life`, on real processes.

**How it showed.** Two of four signers lost their data, and no machine of the depot was ever suspended.

**Cause.** Each signer voted for the longest silent that fit the rate, and their counts differed.

**Fix.** All take them in one order, which follows from the slot and the date. It changes daily, so a machine that only some signers find silent does not block the rest for good. Voting for any silent machine that is asked about was rejected: ballots that a coordinator holds back could then add up to more than the rate. They still can across a midnight, by one day's rate.

**Test.** `TestBallotsForOneDepotNeverAddUpToMoreThanItsRate`, and `ends/signers-disagree-and-no-idle-machine-ends`.
