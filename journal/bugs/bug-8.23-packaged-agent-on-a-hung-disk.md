# 8.23: the packaged agent does not start on a hung disk

**Found by** independent testing of restarts on faulty disks, by a model.

**Showed as** no traffic from an agent that was started with the unit's commands on a frozen ext4.

**Cause.** The unit ran `chown -R` before each start, and that writes even where the owner is right.

**Fix.** It first looks for a file of another owner, which only reads.

**Not tried** under systemd itself. That makes directories for `StateDirectory=` and `PrivateTmp=`, which may wait for a frozen file system too.

**Test.** `e2e/outside/machines/packaged-agent-on-a-hung-disk`.
