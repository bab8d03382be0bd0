# 5.56: after a recovery, `fleet` called a depot empty and `log` lost a name

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** `fleet --depot` exiting with 4 where `list --depot` had a machine, and a revocation that `log` gave as `unknown-100.64.0.3`.

**Cause.** Both read stand-ins by themselves, and not through the ledger, which knows a depot's short form and a machine's earlier name.

**Fix.** Both go through the ledger.

**Tests.** `TestADepotHasItsMachinesThoughItsNameIsLost`, `TestTheLogNamesAMachineThatWentWhileItWasUnknown`, `recovery/fleet-calls-an-unknown-depot-empty`.
