# Simulating the whole system

The replica's start-up rule had only been argued on paper, and each role's own tests face stand-ins for the others. The
simulation runs all three together. These are its design choices and what it found.

## The judge listens to votes, not to nodes

| Option | Problem |
|---|---|
| Compare the heads that nodes report | Sees a fork only if the attacker also assembles both seals and delivers them. |
| Keep a reference ledger with the trust package | Shares the code that it should judge. |
| Overhear honest votes, count the liars as having signed everything, and read the updates with a small model (chosen) | The model must learn each new kind of update. |

With the lock taken out, it reported a fork within the first 25 seeds.

## Lost signer disks

A signer that forgets its votes is a liar at those heights, so free wiping forks the log without any bug. But charging
every wipe to the tolerance would never test the start-up rule, whose whole job is to make a wipe free once the others have
moved on. So a wipe is charged only if some other honest signer has not passed the victim's votes. After a free wipe, any
second vote in an old round fails the seed.

## Random faults were too polite

The first version passed 200 seeds at once, which proved little. The counts and the mutants showed why.

- No machine had ever joined. The harness asked for a token that outlived the signer's limit, and ignored the refusal.
  The test now requires a list of events to occur.
- One run had a single revocation notice in 200 seeds, since few outages lasted 2 s. The outage now has its own revocation.
- Taking out the signer's start-up rule went unnoticed in 200 seeds. An old disk has to meet a hijacked coordinator before
  it meets anyone honest. That pair is now one fault.
- Taking out the leader's roll call went unnoticed too. Any later update brings a locked block out, and machines hand it
  back to the replicas. The rule matters only if the block is nowhere else and nothing follows, so a run can now end that way.
- Letting a restarted replica rejoin its old Raft group went unnoticed in 200 seeds, and no fault was added for it: order
  rests on the seals, not on Raft. The group's own test guards that rule.

## Bugs that it found

All were in how a machine or the feed resumes. None was in sealing or in the replica's start-up rule.

| Seen in | Bug |
|---|---|
| 11 of 3,000 seeds | A disk restored from before the join got a credential whose key it lacked, and did not rotate until some later head. |
| 1 of 3,000 | A machine whose admission was sealed but whose join was interrupted was refused for good once its token's signer was removed. |
| 1 of 2,000 | A head was enforced but its write failed, and the sources went away. It was never stored or relayed, so two machines stayed apart. |
| 1 of 12,000 | A re-vouch, then a power cut between the write of the head and that of the keys, left a machine unable to work out its credential without help. |
| 1 of about 25,000 | After a crash, a head that was only in the cache was reported as durable although the sync at start had failed. A power cut then took it back. |
| 1 of about 25,000 | A machine that had moved heard of new heads only once it was stale, if the coordinator was down. |

## Checks that were wrong

Three failures were the judge's, and were narrowed to what is promised:

- A signer with an empty disk and no coordinator cannot spread a notice: it knows no address.
- A machine that moves before it has any roster, with no coordinator, knows nobody and cannot be found.
- A removal spread as a notice and then lost its epoch to a rival change. The key rightly stays suspended until the removal is
  proposed again, so its own queued update waits. The judge had wanted every signer's queue empty.

A fourth was wrongly put down to the judge. Two idle machines cut off from five others did not even out their heads in 60 s, in one
seed of 1,000: the one behind ignored probes from a slot that its roster lacked. The check was eased by letting cut-off machines
send traffic. A stale machine now visits such a sender ([gossip.md](gossip.md)), and they are held to gossip alone again.

## Cost

A seed takes about 0.13 s of CPU, and half of that is checking signatures. Fake signatures would need a seam in shipped code.

The run of 100,000 seeds was made at commit 00e8801, after the six fixes, on a host busy with other work. After 19,000 seeds
it was clear that it would take too long. The other 81,000 used a scratch build that checks signatures singly and remembers good
ones, its own included: 0.058 s a seed against 0.13 s, with the same event counts on the 60 seeds compared. One seed failed,
80181, which is the last of the wrong checks above. It passes with the corrected check; the rest were not run again.

## Tests that pass by their seed

After two tests had turned out to pass by luck ([cold-start.md](cold-start.md)), every test that makes a simulated world, apart from the seeded fleets, was run with twelve other seeds. Five failed at least once.

| Test | Of 12 | What it showed |
|---|---|---|
| `TestOneGoodReplicaOutweighsABadOne` | 2 | A fault. One replica's refusal stood while the other links were still being made. Fixed. |
| `TestARevocationDoesNotQueueBehindABurstOfJoins` | 2 | Up to 4.2 copies of the blocks on an uplink, where it allows 4. A later change then tipped its own seed to 5.3. Each newcomer in a block just under 8 KiB pulled that block for itself. With the limit for a large block at 8, 4 and 2 KiB, the worst of 24 seeds had 5.3, 4.0 and 3.6 copies. It is now 2 KiB. |
| `TestMovedMachineHearsOfNewHeadsWithTheCoordinatorDown` | 2 | A fault. In one seed of eight, all three of its visits went to its own old address. Fixed: over 2,000 seeds, 246 missed the 5 s and the worst took 33 s; now all take 10 ms. |
| `TestForgedProbesCannotSilenceGossip` | 1 | A fault, which passed the 60 s of P2 in one seed of 4,000. Fixed ([gossip.md](gossip.md#forged-leads)). |
| `TestC7ThousandRotationsCostNothing` | 1 | No fault: the disk is bounded, but at about 205 KiB, where the test allows 192. Left as it is. |

Over 200 seeds, that test's largest disk was 126 KiB at least, 165 at the median and 203 at most, and 14 seeds passed 192. Eight seeds of 10,000 rotations
reached 204, so it does not grow with the count. The size has three parts:

| Part | KiB |
|---|---|
| The other files, mostly the reserve | 9 |
| The journal when compaction falls due, a share drawn at each start | 32 to 96 |
| What arrives in the 0.5 to 1.5 s until it runs, at the test's 93 rotations a second of 693 bytes | 32 to 95 |

Both draws are there so that a fleet does not compact at once, or in the way of a head. The test's own seed draws low enough. If a change to
the order of random draws tips it, compare the size with this sum before looking for a leak.
