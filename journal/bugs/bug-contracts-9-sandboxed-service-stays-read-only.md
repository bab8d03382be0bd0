# contracts-9: a sandboxed service that started on a read-only disk never saw it mended

**Found by** the report contracts-9, with `unshare` standing in for systemd.

**Showed as** a signer that was not ready, and an agent that could not rotate, long after `mount -o remount,rw`.

**Cause.** A mount namespace copies each mount's read-only flag, and a remount does not reach the copy. The roles retried inside one process.

**Fix.** A role that starts on such a copy watches it. Once the file system is writable and the copy is not, the role exits with an error, and the service starts in a new sandbox.
A mount that is read-only on purpose, or that is no copy of the host's, never ends a role. The fix was not run under systemd either.

**Cost.** One restart, with the unit's pause of 2 s. A role that runs in such a sandbox with nothing to restart it stays stopped.

**Tests.** `TestASandboxsCopyOfAMountIsStaleOnceItsDiskIsMended`; `hosts/sandboxed-service-stays-read-only`.
