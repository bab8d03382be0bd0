# KS5: a machine whose disk is rolled back forgets a signer's removal

**Found by** independent testing of restarts on faulty disks, by a model.

**Showed as** a machine that answered a stolen signer's machine again, after its disk was restored on a host that kept running. The removal was sealed in the lost heads, or approved by a signer that they had added.

**Cause.** [8.22](bug-8.22-restored-fleet-waits-for-a-lost-height.md) kept only departures of the lost heads. Refusing by cut-off had locked out the kept machines of a restored fleet, which hold their old vouch again.

**The rule.** A lost head judges only the credentials that it holds itself, and only while its changes of authority may yet come.

**Fix.** The shadow keeps that head in a file, and `store/lost.go` asks its authority and its denials. A kept machine's old credential is not in it, nor is any that another branch makes.
The refusal ends when the log has that change, another in its place, or its height without one. Hashes and heights tell that, and no date.

**Cost.** A third roster in memory, after a rollback across a change of authority. If the servers were restored too, the machines that the lost removal shut out stay out at such hosts, though the log trusts them.
Any change of authority, such as the repeated removal or the recovery, ends that. So does a rotation of the machine.

## What is left

In each row the machine has the same files, shadow and messages, and need reach no server.

| It must | It must not |
|---|---|
| B rotates. All are restored, and B calls on its old key. It must talk (P6). | B rotates. Only this machine is restored, and a stolen copy of B calls on the old key. |
| The secrets are replaced. All are restored, and the operator gives an old one with the servers down. It must work (R25). | The secrets are replaced. Only this machine is restored, and a thief gives an old one. |

Two more could be narrowed, and were not. A machine that was cut off passes on a key that it had replaced: the lost head alone does not tell that from a re-vouch.
One that joined after the backup, and whose revocation is sealed, passes with the head of its admission. The shadow would need the identities of all who have gone, which a jump does not bring.

**Tests.** `TestALostHeadJudgesOnlyWhileItsRemovalMayYetCome`, `TestALostRemovalShutsOutWhomItDidAndNobodyThatItKept`, and two cases of `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes`.
In `e2e/outside/machines`: `restored-disk-forgets-later-removal` and the `restored-fleet-*`. `restored-disk-forgets-replaced-secret` is the second row, and an expected failure.
