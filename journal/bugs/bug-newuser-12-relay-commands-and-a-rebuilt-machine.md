# The relay commands mishandled a name that had passed on

**Found by:** newuser-12 (branchsite-4) and newuser-13.

**Showed as:** `relay add --yes` advised revoking the new machine. `relay remove` called the change made already, and the old machine's entry stayed.

**Cause:** Both used the guard of `revoke`, with its words. The name meant its present holder, which was no relay.

**Fix:** `relay add` proposes the present holder, and notes that it is a replacement. `relay remove` refuses a name or address that a listed relay has passed on, and prints the command with that relay's identity.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestARelayCommandForARebuiltMachineGivesTheCommandThatWasMeant`.
