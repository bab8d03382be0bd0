# KE5 The fence's unit could make a cycle, and was not renewed

**Found in** the project's own records.

**Cause.** `meshlock-fence.service` came before `sysinit.target` and after `nftables.service`, which on some distributions follows that target. systemd then drops a job of its choice.
At an upgrade the package ran `systemctl start`, which does nothing for a unit that has run and remains.

**Fix.** The unit is no longer ordered against `nftables.service`. A drop-in has that unit set the fence again after it starts or reloads, which is right in either order and adds no edge.
The package restarts the unit. A dormant table is [repaired](bug-3.1-fragment-passes-fence.md).

**Tests,** as root: `TestTheFenceFollowsEveryKindOfFirewallUnitWithoutACycle` and `TestAnUpgradeRenewsAFenceThatHasRun`. They use `systemd-analyze` and a stand-in for `systemctl`, and no running systemd.
