# After a recovery `list --state` left machines out, and exited with 0

**Found by:** suspects-8, and a lead of tools.

**Showed as:** `unknown` machines were missing from the lists of those that are trusted or cut off. So were machines that went in lost blocks from the lists of those that have gone. `list --name` only doubted a machine that `show` found by its binding.

**Cause:** `unknown` was treated as a state of its own, though it only says that the real one is not known.

**Fix:** A list names each machine that could be in the state, by the vouches that it may have. A list of those that have gone counts the machines that left no record. Either makes it exit with 3.

**Wrong guesses:** None.

**Cost:** `list --state any`, `revoked` and `left` exit with 3 for good after a gap in which a machine joined and went.

**Test:** `TestAListByStateHasOrDoubtsEveryMachineInThatState`, `TestAListHasOrNamesEveryMachineThatMatches`.
