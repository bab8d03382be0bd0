# doubts-1 After a power cut, an idle machine's head moved backward

**Found by** the report `doubts`, on real processes. It was known as Q1.

**How it showed.** An idle till verified a rotation and passed the block on. After a power cut it started one block lower, and talked to the replaced key.

**Cause.** An idle machine put off the write of routine blocks for up to 50 s, to [spare its flash](../sparing-the-flash.md).

**Fix.** The delay is deleted. Each head is written as soon as it has been passed on, so only a power cut during that write loses it, and a machine reports no head before the write has ended. Cost: at 10,000 blocks a day an idle agent writes about 81 MB a day again, as measured for 0.10.0, and not 30 to 45.

**Tests.** `TestP3AnIdleMachineKeepsEachHeadThroughAPowerCut`. From outside: `power-cut-takes-an-idle-machines-head-back`.
