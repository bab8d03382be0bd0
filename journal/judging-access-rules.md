# Judging access rules, and narrower excuses

**The problem.** The [one judge](one-judge.md) knew nothing of rules, tags or names, and the lab refused them. Four of the judge's excuses had also grown wider than their causes, and it had lost the faults of the two judges that it replaced.

## Excuses

| Answer | Was excused by | Now needs |
|---|---|---|
| The alarm about a stuck write | any slow or hung sync in the last 7 s | that the record accounts for 3 of its 5 s: a hang, a freeze, eight slow syncs at most, or the host |
| `gap` | any server's fault, or any earlier loss of that disk | the true heights, and no well server that has had the next block for 10 s |
| `unsealed` | its own words | an approved proposal about that signer, another change after it, and no removal or release since |
| `list` refused, or short of a member | any earlier loss | nothing excuses a refusal. A member may be listed by its address. |

The slow disk had been excused because a busy host raised the alarm once. So the driver now syncs a file of its own every 50 ms, and records each turn that overruns. That came to 3 s of a run's 238 on three cores, and to 130 s with two runs on them.

## Faults

- **Lost writes.** The old judge shut down an ext4 on a loop device, which needs root. This one hangs the syncs, copies the disk, lets the node run on, and puts the copy back. It misses a write that was left unsynced before the copy.
- **Wrong clocks** patch the process's vDSO, as the directed cases do. We expected to correct the blocks' times in the checker. That was not needed, since the leader dates them by the signers' median.
- **A fork** is judged apart, at the end of a record, since every other check knows one chain. Our first two tries made none. Machines that were a few blocks past the snapshot showed them, and signers remember their height outside the store. It takes a `recover`.
- **NAT** is still left to the lab and the directed cases.

## Rules

The judge takes the rules from the operator's file, and from the log only which file it was. So it checks the compiler too. Every machine may always call the echo port, which keeps the other checks as they were.
It first took the tags of a generated history to be free of their tokens. Replay ties them, so the lab's history has a token for each signer, tag and depot in use.

| A filter that passes everything | Breaches of P7 |
|---|---|
| The lab, `cmd/meshlab/testdata/rules.json` | 7,787 of 15,966 checks |
| The judge, `--rules` | 3,088 lines and 160 calls, which were all that went to closed ports |

The new options stay out of the default round: each adds minutes, and the round's workload should not change.

**What it found.** `meshlock ping` sent one echo, and failed if that met the peer's rotation (seed 7004). It now repeats it.

## `rules_ms` misses its 500 ms

`firm-rules`, one run with 40,000 machines on b54e178b, kept P1 to P7. `enforced_ms` was 215 at p99, and 181 in `firm-day`, which has a quarter of its calls and no faults. No run compares like with like.

| Change of rules, ms | Receipt | p50 | p99 | Slowest |
|---|---|---|---|---|
| In calm | 244 | 385 | 844 | 1,666 |
| While the coordinator withholds from a quarter | 210 | 395 | 1,707 | 1,766 |

With 400 machines on three busy cores and ten changes a run, each change's p99 was 0.6 to 0.8 s without withholding, but for the last, and 1.4 to 2.2 s with it. Those depots hear of the head second hand.
Lost packets probably make the calm tail, but the cores' own noise hid them. A change travels only as a block, down links. To reach 500 ms, its sealed head would have to go out by datagram, as a revocation does.
