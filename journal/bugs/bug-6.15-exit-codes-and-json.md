# 6.15 Wrong exit codes, and `--json` that printed nothing

**Found by** independent testing of the daily tools and the clients' record, by models.

**How it showed.** A bad flag before `--json` left standard output empty. Folders, oversized files and a garbled genesis exited with 1. `disable --wait` on a machine spent the secret and exited with 2. `ping NAME` in an outage exited with 1.

**Cause.** Parsing stops at the first fault, several errors had no class, and `disable` found out too late that it could not ask the fleet.

**Fix.** Each has its class, `--json` is looked for when parsing fails, and `disable --wait` refuses on a machine before it acts. A sweep of 31 file arguments with five bad files each, and some 80 bad command lines,
found more: `audit` and `fork check` gave 3 for a file of another kind, and a zero `--timeout`, an unknown shell and a family of commands with `--json` were not refused. No cost.

**Tests.** `TestEveryCommandReportsABadFlagAsJSON` walks the whole tree of commands. `TestABadFileExitsWith2`, `TestScripts/disable_wait_on_a_machine`. From outside: `commands/json-is-empty-after-a-bad-flag`, `commands/bad-input-exits-1`, `commands/disable-wait-on-a-machine-exits-2` and `commands/ping-by-name-in-outage-exits-1`.
