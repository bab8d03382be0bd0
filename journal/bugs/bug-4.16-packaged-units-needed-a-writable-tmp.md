# 4.16, 3.22: the package's units needed a writable /tmp

**Found by** independent testing of the package under systemd 252, by a model. It had never run under a real one.

**Showed as** a signer that never started on a full or read-only root disk, and so could not revoke (4.16). The fence's unit failed in a few boots of a hundred, and always on a full disk, so mesh packets took the default route (3.22).

**Cause.** `PrivateDevices=yes` builds its `/dev` in the host's `/tmp`. At a boot, `/tmp` is being emptied at that moment.

**Fix.** `DevicePolicy=closed`, which refuses the same devices and needs no file.

**Tests.** `servers/packaged-signer-on-a-bad-disk` and `hosts/fence-fails-at-boot`, which boot the package in a container.
