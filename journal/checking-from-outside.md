# Checking the new promises from outside

The black-box run killed, froze and rolled back nodes, but never touched a running disk and never restored all servers at once.
So it passed on 0.5.0, which acknowledged updates from one replica and forked after such a restore.

## What was chosen

- **A span in which a node certainly synced nothing is recorded apart from its faults.** A fault is noted before it takes hold and after it ends,
  which is right for excusing a silence and wrong for proving that no majority existed.
- **A recovered log is judged whole.** The replicas' logs are exported just before the disks go, and fill the gap. Every earlier check then holds across a recovery,
  and only one check is about the recovery itself.
- **Sealing stops a moment before a restore.** A head that only the lost disks held cannot be detected, so without that the run would test a stated limit.
- **The client dials again after 1 s of silence,** beside its old connection. It used to wait out that connection's 4 s, which would have used up most of P6's 5 s.

## What failed

- The first restore left the machines running. A binary whose restored signers vouch for each other passed it. Now every machine is frozen for the first 3 to 6 s,
  and that binary forks the log.
- Gaps were first read from the final log alone. A second recovery swallows the first one's gap, so 41 true answers were called false. They are now read from every export.
- The check of signers' sequences did not know that a recovery ends unsealed admissions. It now requires the next admission to follow the recovery.
- A run of four minutes stalled for good in four networks of four. Closed depots had been left with a machine that was off, and with two such beside two live ones,
  signers that start together wait for a third depot, as the manual says. That is a real cost of the rule for a small network: even a plain power cut then needs `recover`.
  The run was then made to leave at most one such depot. It now leaves any number, and its operator ends the wait ([hearing-machines-out.md](hearing-machines-out.md)).
- In an upgrade, `rotate` on an agent of 0.5.0 succeeds without a majority, though every server is upgraded. That is the old agent's own fault, so its answers are left out of that check.

## Whether the checks bite

One run had a binary with five faults put in. Each was found.

| Fault | Check | Breaches |
|---|---|---|
| A receipt does not wait for Raft | P2 majority | 5 |
| The verdict ignores denials | denial alone | 434 |
| `token create` does not wait for the disk | disk held | 1 |
| An agent's alarm takes 50 s | disk alarm | 15 |
| Anyone may read | members only | 175 |

## The last runs of 0.6.0

| Run | Failure | Cause |
|---|---|---|
| `e2e/promises` at 2be1eec, seed 943211 | P2: two revocations were acknowledged with one replica's copy | A new leader counted its own hung disk. Fixed in 747356b, with `TestANewLeaderDoesNotCountItselfForAHeightThatItLacks`. |
| The upgrade, seed 813308 | P3 agree: a signer showed a height that no final log has | A block was sealed while the final logs were being exported. The driver does not rule that out. |
| `.ci/run` | `TestAFullDiskAndARestartLetNoRevokedMachineBackIn`: the revoked machine talked | The restart came after the denial and before its sealed head, and [a full disk keeps no denial](../docs/machines.md#files). The test now waits for the head. |

Two runs of the whole suite each lost two end-to-end tests, which passed hundreds of times alone. In the first run they waited three minutes for a node that logged nothing; in the
second the command said that no process was running. The test network starts its nodes with a death signal, which the kernel sends when the forking *thread* ends. The
new brake on syncs ends a thread for each child, and the runtime could give it one that had forked another test's node. Each node now keeps the thread that started it.
That the first two stalls had this cause is inferred from their logs.
