# storm: three checks of the record's judge were blind

**Found by** the report storm.

**Showed as** no case for the check of machines called `off`, and two checks that missed their doctored record on seed 303.

**Cause.**

- A machine is called `off` only if another in its /24 confirms, and each host had its own /24.
- The doctor of `P3_a_rolled_back_machine…` changed only residents, and that run rolled back only guests.
- `O3_O7_O9…` skipped a command of any length if the load had lagged for half a second during it.

**Fix.** The load puts each depot in one /24; the directed scripts keep their networks. The doctor changes every machine. A lag now covers only its own length, in every check.

**Wrong guess.** The second was put down to the check's excuses.

**Cost.** A crowded host gives more breaches to trace.

**Test.** Seed 401 gives the first check 48 cases, and it catches its doctored record. The other two catch theirs on seeds 303 and 401.

**A false breach, from seed 57.** A slow join was told that its machine was revoked, and the load had just revoked it. `M3_M4_M6…` knew that reason only for a closed depot.
It now accepts it if this join's own admission had been revoked by then. With that revocation taken out of the record, the breach returns.
