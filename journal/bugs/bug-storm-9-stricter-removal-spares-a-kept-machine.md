# storm-9: a machine that a laxer removal kept stayed in, and nothing said so

**Found by.** Testing of crossed orders in an outage, on real processes.

**Showed as.** A removal that kept an intruder was sealed before a stricter one that kept nobody. The intruder stayed trusted with no alarm, and repeating the stricter command exited with 0.

**Cause.** A kept machine gets the heir's vouch, which no cut-off of the stolen key reaches. Signers compared removals by their cut-offs alone.

**Fix.** A signer that sees an approved removal overtaken stores the machines that it would have shut out. It raises `lapsed` with their names and the `revoke` command, and commands about that removal exit with 3 and print the same.
The plan of a later correction lists the kept machines that stay in.

**Wrong guesses.** None. The machines are not shut out unasked: [the log has only revocation for that](../signers-cannot-tell.md), which is for good.

**Cost.** The machine talks until an operator acts. `sign --again` accepts it, on one signer at a time. If both cut-offs are equal and the second removal turns up late, only a signer that holds all its approvals raises the alarm.
A first form refused every repeat that left out a kept machine, and failed the script `stolen`. The alarm goes with a signer's disk, and a removal whose block a recovery skipped raises none.

**Tests.** `TestARemovalIsNotDoneWhileAMachineThatAnotherKeptIsIn`, `TestThePlanOfACorrectionNamesTheMachinesThatStayIn` and `signers/late-stricter-removal-spares-a-kept-machine`.
