# 2.20: `restore` did not mend settings with a flipped bit

**Found by** independent testing of the operator's tools, by a model.

**Showed as** `the directory is of the role "signdr"`.

**Cause.** Settings counted as sound if they parsed.

**Fix.** Settings that name no role cannot be read, for any command. `restore` also replaces those whose `listen` or `metrics` is no host:port.
A flip that leaves a well-formed address looks like an operator's edit, and is kept.

**Tests.** `TestRestoreMendsSettingsWithAnyBitFlipped`; `restores/restore-refuses-a-garbled-role`.
