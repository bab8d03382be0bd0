# The commands' times, as last measured

Most of these were measured on 0.5.0, and left the manual when they ceased to be current.

Whole commands, in ms, measured before 0.6.0 changed the start of signers, receipts and the agent's first roster: medians of 3 runs on a shared 32-core Intel Xeon VM, with 3 replicas and 12 signers. The log holds 7.5 updates
a machine, and the network seals ten admissions a second meanwhile. The fleet is in the log, and only the machines under test run.

These grow with the fleet:

| Command | 400 machines | 4,000 | 40,000 | 400,000 |
|---|---|---|---|---|
| `signer run`, `replica run`, until ready | 50-71 | 72 | 163-167 | 1,112-1,180 |
| `agent run` of a machine that has joined | 26 | 44 | 44 | 65 |
| `join` | 43 | 43 | 58 | 180 |
| `rotate` | 28 | 28 | 27 | 53 |
| `show` by the start of a key or of a machine that has gone; `list` by name or the start of a key | 13-14 | 14-19 | 39-49 | 323-374 |
| `list` by depot or pattern | 14 | 14 | 18-27 | 57-127 |
| `list` by the busiest signer | 14 | 23 | 77 | 583 |
| `list` of all, as a table, JSON or CSV | 22-23 | 38-50 | 182-200 | 1,399-2,039 |
| `fleet --cached`, with every machine silent | 15 | 15 | 19 | 106 |
| The overview of `dashboard`, likewise, fetched and not drawn | 12 | 13 | 28 | 176 |
| `revoke --csv --dry-run` of a tenth of the fleet | 17 | 25 | 84 | 628 |
| `signer remove --dry-run` or `remove`, of the busiest signer | 14 | 13 | 15-17 | 38-39 |
| `revoke-keys --dry-run` of it, from the middle of the log | 15 | 25 | 102 | 756 |
| `export` | 59 | 507 | 3,374 | 31,782 |
| `audit` | 220 | 1,071 | 7,261 | 64,816 |

The last two ran once at 400,000. `backup` and `restore` read every block, and have no current figure. All others take the same at every size:

| Command | ms |
|---|---|
| `demo` | 2,973-3,139 |
| `signer passphrase`, which is slow by design | 1,137-1,166 |
| `stop` | 72-74 |
| `apply` | 41-45 |
| `revoke`, which also has a quorum confirm its head; at 40,000, on an EPYC VM | 59 |
| `sign`, `leave`, `ping`, `approve`, `proposal wait`, `token withdraw`, `signer refill`, `enable`, `disablement replace`, `doctor`, `agent run` of a new machine | 15-31 |
| Every other command, and `show` by name or whole key | 9-18 |

With 40,000 machines and 1,000 access rules, on 3 cores of a busy EPYC VM, `rules check` takes 132 ms with its preview, `rules set` 227, `approve` of the rules 157,
`tag` 140 and `tag --dry-run` of 4,000 machines 405. The preview takes 1.6 s if every rule changes and the rules name all of 300 depots (`BenchmarkPreview`).

`list --token` reads the block that admitted each machine, so `--depot` or `--signer` shortens it. At 40,000 machines, on 16 cores of an EPYC VM, it takes 462 ms, or 1,001 ms
with `--state any`, and `permit withdraw` takes 27 ms. The signer works on meanwhile.

The figures for queries leave out confirming the head. That adds 1 to 2 ms on one host (an EPYC VM, 12 signers), and between hosts a
round trip from a replica to the signers, or two from a signer.

Changes of signers, replicas and policy were timed with `--dry-run`, and the `fork` commands with nothing to act on.
`fleet` without `--cached`, and `--wait`, take as long as the machines do to answer. `fleet` takes about 5 s if one is silent.

```console
$ go test ./e2e -run '^$' -bench 'Commands/^(400|4000|40000)$' -benchtime 3x
$ go test ./e2e -run '^$' -bench 'Commands/^400000$' -benchtime 3x -timeout 1h    # needs 15 GB of disk
```
