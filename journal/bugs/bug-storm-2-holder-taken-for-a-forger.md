# storm-2: a machine that held a lost signer's denial was taken for a forger

**Found by.** The report storm-2.

**Showed as.** After a fork had healed, a machine passed no denial to a neighbour that started later, and that neighbour talked to a revoked machine.

**Cause.** A denial names its signer by number, and the lost signer's replacement had the same number. One bad signature made a node drop every later denial on that link.

**Fix.** A bad signature holds back only that signer's number on that link, and for 5 s. The holder also [stops offering the denial](bug-storm-3-lost-signers-denial-is-not-reported.md).

**Wrong guesses.** Mending the holder is not enough. Agents of 0.9.0 go on offering the denial, and so does every machine until the fork has healed.
Holding back the whole link for a while fails too, because the bad denial comes first each time.

**Cost.** A forger gets one check for each signer every 5 s on a link, where it got one in all.

**Test.** `TestADenialWithAnotherBranchsKeyStopsNoOtherDenialOnItsLink`, and the find's script.
