# 6.18: `leave` and `rotate` exited with 0 and did nothing while an admission was not stored

**Found by** independent testing of machines' disks and clocks, by a model.

**Showed as** "This machine has left the mesh" on a machine that stayed in. Its disk had room for its keys and none for its head.

**Cause.** Both commands looked for the stored credential, and without one answered with the reason why no traffic passes. There was none, since the credential was verified and in use.

**Fix.** `leave` goes by the credential in use. `rotate` fails, and it and `status` give the disk's error.

**Tests.** `TestNoCommandPretendsWhileAnAdmissionIsNotStored`; `e2e/outside/joins/leave-in-mid-join-leaves-nothing`.
