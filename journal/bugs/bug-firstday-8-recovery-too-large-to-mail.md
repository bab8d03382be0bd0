# firstday-8: in an old network, the proposal of `recover` reached no other signer

**Found by.** The report firstday-8.

**Showed as.** After some hundred changes of authority, the runbook's `approve ID` said that the signer holds no such proposal. The log stayed stopped until the proposal was carried as a file.

**Cause.** A recovery was mailed with the checkpoint of every epoch, and mail over 1 MiB is not sent.

**Fix.** Such a recovery is mailed with only the genesis and its own head. The receiver fills in the epochs from the furthest head that it has fetched, and verifies the whole as before.

**Wrong guesses.** Leaving out only the epochs in the sender's log fails if the lost blocks hold the changes. Always sending the short form would stop signers of 0.9.0 from reading it.

**Cost.** A signer that has yet to fetch that head gets the proposal when the mail is repeated, about 10 s later.

**Test.** `TestARecoveryWhoseProofOutgrowsAMailReachesTheOtherSigners`, and the find's script.
