# `audit` refused a true log, for good

**Found by:** the report `core`, on real processes.

**Showed as:** A new vouch for a reinstated machine that was still off failed the audit.

**Cause:** Each new vouch was checked as a whole credential, and such a machine has signed no claim yet.

**Fix:** Only the vouch is checked until the machine has made a key. An admission is always checked whole.

**Cost:** None.

**Test:** `audit/audit-refuses-a-kept-reinstated-machine`.
