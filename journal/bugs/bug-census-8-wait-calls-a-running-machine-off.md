# census-8: `revoke --wait` exited with 0, and called running machines off while they talked to the thief

**Found by.** A record of commands under load, and then a script on real processes.

**Showed as.** Behind NAT, one root of a depot was stolen and passed nothing on, and the other hung. One restarted machine found a replica. The wait called the six others off after 5 s, although they ran and lacked the revocation.

**Cause.** The node judged silence by the tree after the revocation, where the restarted machine was their spare and had answered. They still followed the tree from before.

**Fix.** The wait also ranks the depot with the machines that it is waiting on. It calls a machine `unreached` if its parent and spare in that tree are each refused or mute. That holds for 25 s, which is twice what a machine needs to replace them, and not for a revocation that is over 2 minutes old.

**Wrong guesses.** A new field in the query would let the node do this, but a signer of 0.9.0 refuses unknown fields. Without an end, a depot whose other root is off would fail the wait for as long as any leaf is off too.

**Cost.** If such machines really are off, the wait takes 25 s, and a shorter timeout ends it with 5. It lists a depot once if that has a refused machine and a silent one.

**Later.** This fix counted from the wait's start and knew only the wait's own machines. [behind-4 and behind-5](bug-behind-4-waits-count-from-their-own-start.md) changed both.

**Tests.** `TestAMachineWhoseFormerParentsHaveJustDepartedOrAreMuteDoesNotSeemOff` and `monitoring/wait-calls-a-running-machine-off`.
