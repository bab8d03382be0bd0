# Two agents of 0.9.1 that were off when rules were enforced passed forbidden traffic

**Found by:** doubts-12, in the testing of 0.10.0 on real processes.

**Showed as:** The rules were accepted, and the two talked once they were back.

**Cause:** The command looked for old agents by a poll, which machines that are off do not answer.

**Fix:** The signer refuses the first rules, and the start of their enforcement, while a member from before the end of old agents has never sent a bulletin. Every agent from 0.10.0 on sends one. The poll is deleted.

**Cost:** Machines that were scrapped before the upgrade must be revoked before the first rules.

**Test:** `upgrades/old-agents-pass-forbidden-traffic`, and `access/rules-leave-old-agents-open`.
