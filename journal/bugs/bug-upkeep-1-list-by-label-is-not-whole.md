# `list --token LABEL` left machines out, and exited with 0

**Found by:** upkeep-1 and tools-1.

**Showed as:** The list lacked an intruder whose token had been used up before the upgrade, or had been issued in lost blocks.

**Cause:** The command took the tokens that it found with the label for all that ever had it.

**Fix:** A list by label doubts every machine whose token's label the signer does not know, names it, and exits with 3.

**Wrong guesses:** Logging the dead tokens too would give every signer their labels. But a record can revive a token that only a mark of 0.8.0 had ended, and a signer that has gone would still leave the doubt.

**Cost:** In a network that ran 0.8.0, such a list exits with 3 for as long as machines from other signers' old tokens are in. Each issuer can answer for its own.

**Test:** `TestAListByLabelDoubtsEachMachineWhoseTokensLabelIsNotKnown`.
