# 6.1: `join` exited with 0 on a machine that was out

**Found by** independent testing of commands and of daily work, by a model.

**Showed as** "This machine is ..." on one that had been revoked while it was off, or was cut off with a stolen signer.

**Cause.** `join` on a machine with a credential answered from its own disk, and asked only whether that showed it gone.

**Fix.** `Agent.Confirm` takes all that a majority of replicas have, on new links, finishes the survey of other machines, and then puts the machine's own credential through the gate.
A machine that finds itself revoked joins anew in the same command.
Refusing a `--depot` other than the machine's was tried and taken back: the answer already names the real depot, and the record's load repeats joins in that way.
A fresh beacon would not have done: a source hands on one that is up to 15 s old.

**Cost.** A repeated `join` dials each replica, and exits with 5 while most are down. It used to exit with 0.

**Tests.** `TestAMachineConfirmsItsPlaceOnlyIfItPassesTheGateNow`; in `e2e/outside`, `joins/join-after-offline-revoke` and `joins/join-while-cut-off`.
