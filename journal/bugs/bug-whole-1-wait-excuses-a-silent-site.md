# `revoke --wait` excused a depot or site that was cut off

**Found by:** whole-1, desk-14 and K2.

**Showed as:** The wait exited with 0 while a whole depot ran behind a rejecting firewall, and talked to the revoked machine.

**Cause:** A refused call counted as proof that no agent ran. A firewall, or another host with the same private address, sends the same refusal. A machine was also excused by a confirmation from another site of its depot.

**Fix:** A silent machine is excused only if another at its own site has confirmed, and the text says that it may lack the revocation. The log has no sites, so the census goes by depot and subnet. A subnet in which two machines have one address excuses nobody.

Two pairs of runs still look the same to a signer. A machine that is off and one that is cut off alone both give no report and take no call. So does a site that uses another site's range with no address in common.

**Wrong guesses:** None.

**Cost:** The wait now fails if every agent of a site is stopped, or if a machine that is off is alone in its subnet or has lost its address to another.

**Test:** `TestOnlyAMachineThatSeemsOffIsExcusedFromConfirming`, whose last case expected the bug, and `TestOnlyAMachineAtTheSameSiteSpeaksForASilentOne`.
