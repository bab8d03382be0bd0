# Raft and old disks

## The problem

A replica may return with an empty or old disk, and cannot tell. Raft assumes that a member never forgets.
`internal/role/replica/group/plainraft_test.go` shows what `go.etcd.io/raft/v3` then does, used the usual way:

- A write is committed on members 1 and 2. Member 2 is wiped, and elects member 3, which never saw it. The write is gone.
- If member 1 is still leading, its next heartbeat makes the wiped member panic.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

1. **Keep Raft's log on disk and repair it at each start.** This was the starting design. A replica waits for both
   peers or a quorum of signers. On its peers' word it adopts their highest term without voting in it, and the leader
   resets its progress. On the signers' word it begins a new incarnation. A log that contradicts the seals is reset.
   That is three recovery paths, two of which run only after a disaster, and the library has no call to reset one
   follower's progress.
2. **A new Raft id at each start, added by a configuration change.** It needs a working majority to make the change,
   so restarting two replicas of three needs a second mechanism.
3. **No Raft:** a hand-written election, and acknowledgements of heights. Safe, because the signers decide. But
   pre-vote, leader step-down, hand-over and the commit rule would all be ours to get wrong.
4. **Raft in memory, founded anew whenever any member restarts.** Chosen.

## Why the fourth

Seals prove themselves, and the signers' locks fix each height. So the only thing that Raft must get right is to
say when a block is on a majority of disks, and it need not remember that across a restart: one new entry
establishes it again.

An incarnation lists the boot number of each run that may join it. Inside one, members only stop. Every restart
takes the path of a lost disk, so that path is the one that is exercised daily. A change of the replica set is the
same event, and there is no code for Raft's configuration changes. A block costs each replica one fsync, the ledger's.

The start-up rule shrinks to two conditions: the boot number (`group.mayJoin`), and the new leader's roll call of the
signers (`replica.catchUp`). A follower needs no rule. It holds back each acknowledgement until its ledger has the
height that the entry names, and it refuses nothing but a bad signature.

## What it costs

- A follower's restart costs an election. The leader founds the new incarnation and stands at once, so it keeps the
  lead; a test holds that to 300 simulated ms from the restart, over 50 seeds.
- Raft is no longer a second guard of the order across a failover. A successor proposes the last committed proposal
  again if it has it, but nothing forces that. If more signers lose their votes than the policy tolerates, the
  replicas do not make up for it.
- A replica with an old disk serves its old head while it catches up. Machines ignore a head below their own.

## Elections

The library draws election timeouts from a process-wide source, which would stop a simulation from replaying. So
only leaders are ticked, and the package calls `ForgetLeader` and `Campaign` itself. It counts ticks and does not read
the clock, so a starved follower does not blame its leader for its own pause.

My first timer waited a random 1 to 4 ticks before standing. In the frozen-leader test at least one of 100 seeds was
still without a leader after 1.5 s. I took that for split votes, without tracing it. Replicas now stand in the
authority's order, two ticks apart, and only retries are random. All 100 seeds pass with the limit unchanged.

The lab found a second fault in that timer. After all three replicas were cut off for 2 s, recovery took 4.4 s. I had
let any message from the believed leader reset a follower's timer. At the heal, followers got the old leader's delayed
heartbeats and then its pre-votes, which they ignored because they had a leader, and which kept that belief alive. Now
only heartbeats, appends and snapshots count, and a pre-vote from the leader deposes it. The same scenario recovers in
0.16 s (one run). A run of 900 random fault schedules had passed before this, because it allowed 10 s to settle.

## Do the tests bite?

Taking out the roll call fails one test, in which a block survives only as the signers' locks and no later update
comes. Sending acknowledgements without holding them fails two. Taking out the boot number at first failed none: the
leader founds a new incarnation so quickly that the restarted replica never acted in the old one. A test that freezes
the leader now catches it.
