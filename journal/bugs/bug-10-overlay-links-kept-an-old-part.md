# Two overlay links kept a part that was no longer theirs

**Found by** running the single-seed tests of the overlay on other seeds, by a model.

**A stranger at a parent's address was followed.** `TestAMachineDoesNotFollowAnotherThatHasTakenItsParentsAddress` failed on 1 seed of 40. It looked only once, at the end.
On every seed the machine followed the stranger for 0.5 s, about every 20 s, and made its real parent a spare meanwhile. A link to a parent is checked for who answers, but a random look
is not, and the repair loop took any link to the address for the parent's. A trial now passes that check before it becomes a parent's link, and takes the parent's beat.
The test watches throughout three minutes.

**A home had no source for 3 s after its two were revoked.** `TestAHomeLeavesAMachineThatIsRevokedAtOnce` failed on 1 seed of 10. The link that had brought the revocation lasted as a trial,
and counted as one of the two links abroad. So each home dialled one new machine, and went on pinging for 3 s. Those pings used up the answers of the few machines that can be dialled,
and the last home of each round got none. A link to a machine that has gone no longer counts. The test now also wants a spare for each home.

Neither fix has a cost.
