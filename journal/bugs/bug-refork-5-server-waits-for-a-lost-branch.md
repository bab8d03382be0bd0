# refork-5: an emptied server waited for the blocks of a lost branch

**Found by.** The report refork-5, for replicas. The simulation then showed the same of signers.

**Showed as.** Emptied replicas copied the live log, and then looked for the blocks of a higher, lost head. Nothing was sealed until they were restarted.

**Cause.** Every head descends from an empty log, so the lost head counted as proof that the server was behind. The server forgot that head only on reaching its height.

**Fix.** Each new head drops a shown head from which it has parted. Three copies of the same fact had the same fault, and now follow it:
the roster that was fetched for a recovery, the height below which a signer does not vote, and the height that a replica's health waits for.

**Wrong guesses.** Dropping the shown head alone passes the find's script, and leaves an emptied signer without a vote.

**Cost.** None.

**Test.** `TestAServerForgetsAHigherHeadOnceItsLogHasPartedFromThat`, `TestAServerThatIsBehindAForkCatchesUpAlongTheLiveBranch`, and the find's script. The replica's health was found by reading, and no test fails without that part.
