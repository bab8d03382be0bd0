# 4.8: a signer that restarted on a read-only disk could not revoke

**Found by** independent testing of the fix for 4.6, by a model.

**Showed as** exit 5 from `revoke` beside a running signer, while the machine talked on.

**Cause.** The control socket is a file in the role's directory, and could not be made again.

**Fix.** Any role that cannot make it serves a spare in `/dev/shm`, named after its lock's file. The directory does not guard that, so each end shows what it would have.
The command checks that the server is the process that holds the lock. The server wants a handle on the lock's file, so root in a container that shares only that folder gets nothing.
Users' rights are then as on the usual socket.

It had two faults: [4.13](bug-4.13-leftover-file-bars-spare-socket.md) and [4.14](bug-4.14-spare-socket-unused-on-btrfs.md).
I tried an abstract socket first, and commands in another network namespace could not reach it. A role that is run by hand may have no folder under `/run`.

**Tests.** `TestCommandsReachAProcessThatCannotMakeItsSocket`, `TestNoCommandGoesToASpareSocketWhoseProcessLacksTheLock`, `TestTheSpareSocketAnswersOnlyACallerThatCanEnterTheDirectory`; `revocations/read-only-signer-cannot-revoke`, `machines/read-only-disk`.
