# 5.55: `audit --machine` denied a machine that was given by address or key

**Found by** independent testing of the operator's commands, by a model. 0.7.0 has it too.

**Showed as** exit 4, "had no machine", for a trusted one. An empty `--machine`, `--at` or `fleet --depot` was ignored.

**Cause.** It compared names only.

**Fix.** It takes a name, a mesh address or a key, and lists each machine that the text can mean. The empty flags exit with 2.

**Tests.** `recover.txtar`, `recovery/audit-denies-a-machine-given-by-identity`.
