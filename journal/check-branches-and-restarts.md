# An independent check of G5 and G6

G5 (branches) and G6 (the wait after lost state) were tried on real processes, on loopback and in network namespaces.

## What did not hold

| Fault | How it showed | Fix |
|---|---|---|
| One stolen signer could have the whole fleet revoked. | A network is founded by one signer and grows to three, so its tolerance is 0. The founder's key seals an empty roster at height 2^40 from the genesis. The two honest signers approved the revocation of the only machine, and sealed 678 blocks in 5 s with no end in sight. With four signers nothing happened. `TestG5OneStolenSignerGainsNothingByAFalseLostBranch`. | `supersede.Credible`: the seal needs a current quorum, or more current votes than both the tolerance and any one signer. Asking for `Approvals` signers was rejected, since that can be more than any real seal has. |
| A restore to before the switch took revocations back. | Back up 0.8.0, upgrade, revoke, restore. The heads share no run, so the signers repeated nothing and superseded the branch. Its machine then answered the revoked peer. The manual listed this as a limit, but a backup before an upgrade is the likeliest one. `backup-before-the-switch-loses-revocation`. | `supersede.Undecided`: signers wait, and the alarm names the machines. Revoking them unasked would lock out those that were admitted after the restore. |
| A supersession could be replayed after a second restore. | Found by reading, and shown only at the level of the rules: its votes named the run before the block, so they were valid in the first block of restored signers, whose log lacks the repeated revocations. `TestRestoredSignersSealNoSupersessionOfTheirEarlierRun`. | The votes name the run of their own block. The leader seals the starts first. |
| The fork alarm stayed on for good, and so hid any later fork. | Every node had it after the fleet had one head again. | It ends once the head supersedes a branch at the evidence's height. The evidence stays. A stolen quorum can so end the alarm, but it can already seal anything. |

A member with no signer's key can show only heads that were really sealed. Those lead to the revocations that were really made on that branch, and to as many empty blocks as it was higher.
This was settled by reading: `Trail.Branch` verifies every vote, and `Backing` counts only verified ones.

## What held

- A restore of all servers of a new network: the lost revocation was repeated, and the machine on the lost branch moved and went on refusing the revoked peer.
- The same with replicas from a later image than the signers', so that they replayed part of the lost branch.
- A boot on a read-only disk, in a new network and in one upgraded from 0.8.0. The wait lasted through `kill -9`, a mended disk and another reboot. One signer's answer did not end it.
  With all replicas dead it ended in 1.5 s, and the unsealed denial was back and survived a further reboot.
- A full disk, new and upgraded, kept its head through `kill -9` and a reboot, refused the revoked peer, and did not wait.
- A disk restored under a running host: the tmpfs copy won, and had reached the disk by the next reboot.

## What remains

- Signers that were paused for about 40 s while no replica runs give no answer, as if they had restarted. The machine then waits for a replica, or for `agent stop-waiting`.
- An answer names a height and no branch. While a fork is not yet superseded, a waiting machine can reach that height on the lost branch. This was found by reading, and has no test.

## The changed tests

The diffs of the signers' start-up tests, the agent's tests of forgetting, the fleet's judge and five of the changed scripts were read. The agent store's deleted tests were not.
One check had become weaker than the new rule allows: `restored-fleet-with-damaged-heads-stops late` no longer looked at the fork alarm. It now requires the alarm to end.

## A second check, with a stolen signer and a lying coordinator

A mock took a killed replica's key and address on loopback, and held one signer's keys (`e2e/impostor_test.go`). All other nodes were real processes.

### What did not hold

| Fault | How it showed | Fix |
|---|---|---|
| One stolen key of four let a revoked machine back in. | One signer founds the network, a till joins, and three signers are added. The till loses its heads, and so starts from the genesis, where the founder is all the signers. The founder's answer alone ended its wait, on an old head or a forged one, and it answered the revoked laptop. With only `heads` lost it became a member on the forged head too. `TestG6AStolenFounderCannotMislead...` | The pin in `keys` stayed the token's for good. It now follows the durable head's epoch, at one write for each change of authority, and no answers end a wait below it. |
| A coordinator could keep a machine waiting. | It asked each signer about 700 questions a second. A signer took 1,024 in 15 s from all askers together, so the till had no answer after 30 s. `TestG6ALyingCoordinatorCannotProlongTheWait` | Each server has that room to itself, and the machines share as much. The whole test now takes 3 s. |
| One key could raise the branch alarm until each server was restarted, and again after its removal. | The alarm told the operator to join machines again, and named no key. `TestG5TheAlarmThatOneKeyRaises...` | Such a seal is evidence of a restore or a theft, so the alarm stays, and names the sealers. It ends once they are removed as stolen. A timer would have let the thief raise it again. |

A pin that binds at all times would keep a machine from a superseding head that lacks the pinned epoch. So the pin binds only while the head is below it.
The price is that a machine which loses its heads, when the servers have also been restored to before its epoch, must join again. That case was read, and not run.
Counting answers only above the floor in `keys` would not have done: the floor can date from the founder's epoch, and a forged head has any height.

The first version of the founder's test showed no traffic, because the till's journal still held the denial. The first run against the coordinator passed after 17 s,
probably because a question came just as the signers forgot the oldest ones. The test now fails on that too.

### What held

- A forged head from the founder's epoch that lists the machine's own runs, or claims to supersede them, moves no machine.
- One stolen key counts once, however many attempts it answers and with whichever of its keys. Honest answers that the coordinator had recorded count for nothing, as they are or with the new nonce.

### What remains

- A lying machine can fill the 64 places of the flood, as a test of the package shows. By reading, it can also guess a waiting machine's next attempt, flood that first and drop the answers. Either matters only while no honest replica runs.
- By reading: a thief and one honest signer that is kept behind are two answers of four. G6 asks for no more, and [the design](waiting-for-the-signers.md) accepts that.
- No wrong clock, and no network upgraded from 0.8.0, was tried with these mocks.
- A first version of the pin also wrote `keys` in the first epoch, for nothing. That write changed the simulation's draws, and seed 9 of `TestLargeBlocksAndFaultsOnThinLinesBetweenServers` then ran out of time,
  as [that test rarely does](bugs/bug-10-tests-that-failed-now-and-then.md). Without the needless write, seed 255 alone fails of 300, as it does before these fixes.
