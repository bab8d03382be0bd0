# 6.13: `doctor` blamed healthy replicas, and commands denied that an agent ran

**Found by** independent testing of the daily tools and of hosts, by a model.

**Showed as** "only 0 of 3 can be reached" on a frozen signer, and "no meshlock process is running" beside an agent that passed traffic from a read-only disk.

**Cause.** One deadline served all checks. A missing socket was taken for a missing process.

**Fix.** The disk, the process and the replicas each get a third of `--timeout`. The first replicas are not taken for the current ones when the process cannot say. A command that finds no socket looks for the directory's lock in the kernel's list; trying the lock itself could turn away a process that is starting. Since 4.8, commands also reach such a process.

**Tests.** `TestDoctorBlamesOnlyWhatIsAtFault`, `TestAProcessWithoutASocketIsNotSaidToBeAbsent`; `monitoring/doctor-blames-replicas-for-a-hung-node`, `machines/read-only-disk`.
