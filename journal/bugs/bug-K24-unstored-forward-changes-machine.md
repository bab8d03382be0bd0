# K24: a forward whose binding no disk had stored led to another machine after a reboot

**Found by** the list of known issues.

**Showed as** a forward that served one holder of a name before a reboot, and the next holder after it.

**Cause.** The forward passed connections while its binding was only in memory. After a reboot, that disk looks as it does at a first start.

**Fix.** A forward passes no connection until its binding is durable. So all its connections reach one machine.

**Rejected.** Letting it through to a machine that is older than this one. A reboot that mends the disk would still bind it anew.

**Cost.** A new forward by name or address does not work on a disk that takes no write at all. `NAME@IDENTITY` does, and a full disk has the reserve. The very first connection can wait 0.1 s.

**Test.** `TestAForwardByNameKeepsToItsMachineAfterARebootOnADiskThatTookNothing`.
