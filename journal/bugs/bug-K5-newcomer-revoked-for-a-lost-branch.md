# K5: superseding a branch revoked a machine that joined after the fork

**Found by.** The project's records, and then on real processes.

**Showed as.** A machine joined after a fork, in a slot that was free. A recovery then lost its credential. When the lost branch turned up, the signers revoked the machine.

**Cause.** Such a machine is dated by its mesh address, and only the live log's checkpoints bounded the addresses from before the fork. Its slot was empty on the lost branch, so it seemed to have been revoked there.

**Fix.** The lost branch's addresses count too. A machine was never on that branch if the branch has not given out its address, or has another machine there.
That is not used if the branch shows signs of having begun the range again.

**Wrong guesses.** None.

**Cost.** None. [One case remains](../forks-that-cannot-be-told.md), in which the two heads cannot tell.

**Test.** `TestANewcomerStaysIf…`, and `forks/newcomer-is-revoked-for-a-lost-branch`.
