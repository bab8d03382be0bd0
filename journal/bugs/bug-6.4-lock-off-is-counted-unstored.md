# 6.4: `disable --wait` counted a machine that had stored nothing

**Found by** independent checking of a record of clients' requests, by a model.

**Showed as** "5 of 5 confirmed" and exit 0, while one machine's writes failed. After a restart its lock was on.

**Cause.** A report's head and digest came from the disk, but its `LockOff` from memory.

**Fix.** A machine also reports `LockUnstored` until its journal has the secret, and the census then counts it as behind. `fleet` still shows the lock as off there, which it is. The cost is one bit; an agent of 0.7.0 does not set it, and is counted as before.

Comparing the report's digest with the server's would need no new bit. I did not, because the two differ for as long as revocations keep coming.

**Tests.** `TestAReportSaysWhetherTheLockWouldStayOff`, `TestTheLockIsConfirmedOffOnlyOnceThatIsStored`; `monitoring/disable-wait-counts-unstored`.
