# 6.31: `doctor` found no fault in a ruined key file or card

**Found by** independent testing of the operator's tools, by a model.

**Showed as** "ok: encrypted at rest" for an empty `keys.age`. A running node gives no sign of that until its next start.

**Cause.** It only looked whether the file was there.

**Fix.** It makes the check that `backup` does.

**Tests.** `TestARuinedKeyFileOrCardIsAFailure`; `monitoring/doctor-passes-ruined-keys`.
