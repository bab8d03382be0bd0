# 4.36: a directory that was moved off a read-only disk forgot revocations

**Found by** independent testing of the fix of [4.32](bug-4.32-read-only-disk-revives-a-dead-branch.md), which brought it, by a model. No release has it.

**Showed as** a machine that answered a revoked peer and a replaced key, and obeyed an old secret, after its directory was copied to a sound disk with no reboot.

**Cause.** Any copy counted as a restore, so the start gave up the shadow's head.

**Fix.** That rule is undone. Such a copy is the ordinary cure for one fault, where 4.32 takes a bad disk and a restore of the whole fleet.

**Tests.** `machines/moved-disk-forgets-revocation`. `TestACopyOfADiskThatTookNoWritesGoesOnFromTheShadow` takes the place of the test that demanded the opposite.
