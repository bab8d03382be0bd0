# 4.8: a signer that restarted on a read-only disk could not revoke

**Found by** independent testing of the fix for 4.6, by a model.

**Showed as** exit 5 from `revoke` beside a running signer, while the machine talked on.

**Cause.** The control socket is a file in the role's directory, and could not be made again.

**Fix.** Any role that cannot make it serves an abstract socket, named after its lock's file. No path guards that, so each end shows what the path would have.
The command checks that the server is the process that holds the lock. The server wants a handle on the lock's file, so root in a container that shares only the network gets nothing.
Users' rights are then as on the usual socket.

Left: it does not reach across network namespaces, and a local user who takes the name first can block it, though not receive a command.
A socket under `/run` would have neither limit, but a role that is run by hand may have no such folder.

**Tests.** `TestCommandsReachAProcessThatCannotMakeItsSocket`, `TestNoCommandGoesToASpareSocketWhoseProcessLacksTheLock`, `TestTheSpareSocketAnswersOnlyACallerThatCanEnterTheDirectory`; `trust/read-only-signer-cannot-revoke`, `hosts/read-only-disk`.
