# After a recovery `depot close` revoked a machine of another depot

**Found by:** newuser-11.

**Showed as:** `list` put an `unknown` machine in a depot whose name has the same 24-bit short form as its own, and closing that depot revoked it.

**Cause:** A stand-in took the name of the last depot that was seen with its short form, even if the server had its earlier credential.

**Fix:** An earlier credential gives the depot. A machine without one is in doubt if two depots are known to share its short form: `list --depot` and `depot close` leave it out, name it, and exit with 3.

**Wrong guesses:** None.

**Cost:** The report's own case stays open. There the second depot exists only in lost blocks, so no server can tell it from the first. That takes about one chance in 56,000 for each depot opened in a gap, among 300. Doubting every such machine would instead leave machines in after each closure.

**Why it stays open:** In one run a machine joins `depot-1690` in the lost blocks, and in another `depot-3071`. It is off in both. The servers then hold the same short form and know only the first name,
but `list --depot depot-1690` must have the machine in one run and lack it in the other. `list --depot depot-3071` can tell, and exits with 3. `recovery/list-takes-a-lost-depot-for-another` shows the fault.

**Test:** `TestAMachineIsInDoubtIfTwoDepotsHaveItsShortForm`.
