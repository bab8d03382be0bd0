# 5.2 After a recovery, `revoke NAME` passed over the rebuilt machine

**Found by** earlier independent testing of the commands, by a model.

**How it showed.** A laptop was rebuilt under its name in blocks that were then lost, and was off. `revoke laptop` said that it had already gone, and exited with 0.

**Cause.** A name that no current machine has means its last holder. The server had no name for the rebuilt machine, and took that for no machine.

**Fix.** A look-up that ends at a machine which went by the end of the gap, or at none, carries a doubt while any machine is nameless. `revoke` refuses and lists those; `show` and `why` say so.
Cost: such names must be given as identities until every nameless machine has been on or is revoked.

**Tests.** `TestANameThatHasGoneIsInDoubtWhileAMachineHasNone`, `TestScripts/recover`. From outside: `recovery/revoke-name-after-recover`.
