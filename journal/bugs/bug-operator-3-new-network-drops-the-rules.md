# The runbook for a lost quorum moved the fleet to a network with no rules

**Found by:** operator-3, in the testing of 0.10.0 on real processes.

**Showed as:** Every step exited with 0, and every machine could call every other.

**Cause:** The runbook did not mention the rules, and `token create --csv` passed over a column of tags in a network that had none.

**Fix:** The runbook carries the rules over before it issues tokens. A filled column of tags is refused in a network without tags, unless `--ignore-column` names it.

**Test:** `access/new-network-drops-the-rules`, and `access_rules.txtar`.
