# Figures that the design pages used to carry

Until 0.9.0 the manual's pages on design each ended with measurements, taken on different commits and hosts. The manual now keeps figures only in
[Performance](../docs/performance.md). These are the others, with their methods, as they stood at commit 641ff2f8. None was measured again for this entry.

## Sealing

The search covers 527 kinds of request and 348,815 states. It treats signers as interchangeable, and does not tell apart
two records that differ only in which valid proof they hold.

`go test -run '^$' -bench HappyPath ./internal/core/sealing` gives the CPU cost of one seal by 12 signers, apart from checking
the block's updates. On one core of a shared Intel Xeon it is 0.22 ms for each signer and 0.50 ms for the leader.

## Signers that restart

| Signers restart, while the replicas run | Sealing stops at 40,000 machines for | At 400,000 |
|---|---|---|
| Five of 12, and the machines answer | 1.3 s | 2.3 s |
| All 12, and the machines answer | 2.2 s | 9.2 s |
| All 12, and 95% of the machines refuse the dial | 5.4 s | 38 s |
| All 12, and 95% are silent | 31 s, on 8 cores and with a limit of 20,000 open files | Not run; a minute at most |

These are single runs, with all 15 servers on one VM of 32 AMD EPYC cores and one process answering for the machines. Even one silent machine makes it over 4 s. Machines that run and answer no poll take a second for each 512, and longer on a thin line.
Denials do not wait.

After a power cut of all servers, with 4 of 12 signers gone and nine machines in three depots, `meshlock revoke` returns 1.6 to 1.9 s after the
servers are started if that is at once, and 8.6 s if they were down for 35 s (five cuts and one, one network namespace for each node, on a shared 32-core AMD EPYC VM).

## A replica that starts

With 400,000 machines and 3,000,000 updates in the log, `meshlock revoke` returns this long after the event:

| Event | Median, ms | Worst of 5 |
|---|---|---|
| All three replicas are started | 144 | 163 |
| The same, while 6,000 depots' roots dial them | 390 | 431 |
| The leader is killed | 92 | 128 |
| The leader freezes | 620 | 641 |

All nodes ran on one 32-core Intel Xeon VM with the store in its page cache, and each process was held to 8 cores. That was before 0.6.0, when writes held up the event loop.

```sh
GOMAXPROCS=8 go test ./e2e -run '^$' -bench 'Restart/^400000$' -benchtime 5x -timeout 30m
```

## The coordinator

Both run 3 replicas and 12 signers in one process, with TLS over loopback and a store each under `$TMPDIR`.

```sh
go test ./internal/role/replica -run '^$' -bench LoneRevocation -benchtime 200x
go test ./internal/role/replica -run '^$' -bench Burst -benchtime 1x
```

| Measure | Result |
|---|---|
| A lone revocation, until the leader has sent its sealed block to a machine | p50 5.4 ms, p99 11 ms |
| The same, until its receipt | p50 11 ms, p99 14 ms |
| 20,000 rotations submitted at once | sealed at 6,300 to 6,700 a second |
| A revocation during that burst, until its receipt | p50 49 to 58 ms, worst 115 ms |

These are from a 32-core Intel Xeon VM that was shared with other work, with all 15 stores on one disk: one run of
150 revocations, and three bursts. They too are from before 0.6.0.

## The ledger

Opening the head reads the roster's pages and no block but the last. The directory then reads one row for each machine ever admitted, and two for each token.
A signer waits for that, and a replica does not. Searches and listings run apart from the node's own thread, so they delay no vote.

These are single runs on 8 cores of a busy AMD EPYC VM, with all 15 servers on those cores. The logs come from the lab's generator, and [the journal](years-of-log.md) has the method.

| Three years at 40,000 machines: 11 million updates, and a token for each of 2.2 million joins | |
|---|---|
| Store | 6.3 GiB |
| A signer starts | 3.2 to 3.6 s, in 345 to 420 MiB |
| `show` of a machine that has gone; `revoke` | 0.02 s; 0.05 s |
| `list`; `list --state any` | 0.2 s; 19 s, with the signer at 526 MiB and the command at 198 |
| `token list`; `token withdraw LABEL`, which reads every record | 0.4 s; 1.4 s |
| `backup`; `restore` | 35 s; 42 s |
| An agent that has just joined | 41 MiB of memory, and 4 MiB of disk |

An empty signer catches up on 3 million updates of 400,000 machines in 33 to 42 s (three runs), from one replica on the same cores. It writes 2.6 GiB for a store of 1.7, and takes 1.6 GiB of memory meanwhile.

The store's own memory does not grow with the log. Its tables in memory are flushed after each 1.5 MiB of small writes, and with
its cache they take at most 8.5 MiB. Once the tables have their full size the cache has 512 KiB of that, and reads rely on the kernel's.
A burst lets the tables grow to two of 16 MiB, which it then keeps. The released, static binary has all this on Go's heap, where it takes
twice the room. The directory grows with the
fleet, by 32 bytes or so for each machine that has gone, and by 8 for each old token.

## A machine

For a fleet of 40,000 and 12 signers, with a disk in memory and without TLS. Medians of three runs, with their range, on one core of a
shared 32-core AMD EPYC VM, whose other cores were busy. The last four rows are from before 0.6.0:

| | | Command |
|---|---|---|
| A block with one rotation, at ten a second, so that a wave of them shares one check of a seal | 0.052 ms (0.046-0.053), about two thirds of it signatures | `go test ./internal/role/agent -run - -bench Head -benchtime 30000x` |
| Heap, with the 1,055 KiB roster | 1,240 KiB | the same |
| A new caller, at 300 a second with 3,000 live peers; without WireGuard's handshake | 0.28 ms (0.27-0.34) | `go test ./internal/role/agent -run - -bench Caller -benchtime 15000x` |
| Loading the head after a compaction, and just before one | 2.1 ms (2.0-2.1), 13 ms (13-14) | `go test ./internal/role/agent/store -run - -bench Forty` |
| The file of heads at those times | 1,062 KiB, 1,508 KiB | the same |
| A compaction | 0.63 ms (0.59-0.74) | the same |

### Memory

A real agent in userspace with no peers, following ten admissions a second on a roster of 40,000, is resident in 34 MiB. Of that,
11 MiB is its own and the rest is the mapped program. That is the static build, as packaged; one built with cgo took 41 MiB. Both are from before 0.6.0's spare links.

```console
$ CGO_ENABLED=0 go test ./e2e -run '^$' -bench IdleAgent -benchtime 1x
```

### Traffic

Megabytes a day, sent and received, in an idle depot of 200 while the fleet has 2,000 joins, 2,000 departures and 6,000 rotations a day:

| Machine | Blocks | Beacons | Marks and signs of life | Datagrams and new links | In all |
|---|---|---|---|---|---|
| A leaf | 11.2 | 3.1 | 4.2 | 2.9 | 21.5 |
| The depot's busiest root | 742 | 208 | 334 | 12 | 1,297 |

All but 45 MB of the root's traffic stays inside its depot. Polls by `fleet` or an open dashboard come on top, and so does about 1 kB on a leaf for each revocation's denial.

These are not from a packet capture. The production roles run for two simulated hours, with 250 machines and 12 signers, and their
frames and probes are counted. Each frame is charged 22 bytes of TLS, and 104 of TCP and IPv4 for each segment with its
acknowledgement; each probe 28 bytes; each new link 5,000. Signers' links to machines are scaled to a fleet of 40,000. Nothing is lost or sent again.

```console
$ go test ./internal/sim/traffic -run '^$' -bench . -benchtime 1x
```

## Approvals

Proposing one revocation and approving it on four signers in turn takes 2.3 to 3.5 ms, with a synced write on each and no
network (`go test ./internal/role/signer -run - -bench FourApprovals -benchtime 200x`, three runs before 0.6.0, on a busy 32-core Xeon VM).

## Catching up

These were measured with entries of 27 bytes, and the whole roster is now twice that. One real agent with only its keys, alone behind 10 Mbit/s and 100 ms. Means of three starts on a shared 32-core EPYC host:
`go test ./internal/role/agent -run '^$' -bench FirstExchange -benchtime 3x`.

| Roster | First exchange, s | Whole roster, s |
|---|---|---|
| 4,000 | 1.38 | 3.5 |
| 40,000 | 1.37 | 5.2 |
| 400,000 | 1.37 | 26.5 |

## Downloads

Simulated, with a depot of 70 machines, round trips of 60 ms and a router that queues 0.5 s. Each cell has the median and the worst of 10 seeds. "Copies" counts all that crosses the line meanwhile.

| 1,000 machines are revoked at once | Denial enforced, s | A single revocation meanwhile, s | Block held, s | Copies |
|---|---|---|---|---|
| 1 Mbit/s | 0.49, 0.49 | 0.17, 0.18 | 3.2, 3.2 | 1.2, 1.2 |
| 0.2 Mbit/s | 2.0, 2.0 | 0.30, 0.41 | 18, 18 | 1.5, 1.5 |
| 0.1 Mbit/s | 4.1, 4.2 | 0.90, 1.3 | 31, 39 | 1.3, 1.6 |
| 0.2 Mbit/s, and the first root freezes | | | 17, 18 | 1.2, 1.3 |

```console
$ go test ./internal/sim/traffic -run Outcome -v -outcome-seeds 10 -known-misses
```

## Joins on a thin line

In the simulation, where computing takes no time, with round trips of 60 ms:

| | |
|---|---|
| 350 joins at once, on 1 Mbit/s | The slowest takes 39 s, and each costs the uplink 7.9 kB inward. |
| 600 joins within a second, into four depots of 10 Mbit/s | The slowest takes 1.6 s with its first contact, and the slowest revocation 0.4 s. |

```console
$ go test ./internal/sim/traffic -run 'Burst|Thin|Slow' -v
```

[The journal](thin-uplinks.md) has the lab's runs of `thin-link.json`.

## A recovery

For 40,000 machines and 300,000 blocks, with 3 replicas and 12 signers restored to old disks on one shared 32-core AMD EPYC VM. One machine runs, so the signers' disks give the credentials. One run:

| | Seconds |
|---|---|
| `recover`, from the gap alarm to the proposal | 6.6 |
| The last `approve`, until the recovery is sealed | 2.9 |
| From that `approve` until every credential is in the log again | 9.3 |

```sh
go test ./e2e -run '^$' -bench 'Recovery/^40000$' -benchtime 1x
```

## Long runs of the simulation

On 0.5.0 (commit af02d79), before denials, the overlay and recovery:

| Seeds | From | Sealed blocks | Above round 0 | Sealed re-vouches | Failed |
|---|---|---|---|---|---|
| 9,000 | 768,662,030 | 104,142 | 6,338 | 74 | none |
| 4,500 | 1,388,233,759 | 61,595 | 3,266 | 9,321 | none |
| 4,500 | 2,375,039,029 | 49,958 | 3,160 | 6,248 | none |

On commit b5fdceb, 750 seeds ran from each of 881,000,000 and the same place in the other three ranges. One failed, by [a mistake of the judge](bugs/bug-10-checkers-that-excused-too-much.md).

On commit d2baaf9, 3,000 ran from each of 63,121,919 and the same place in the other ranges. One failed, by [an open bug](bugs/bug-8.38-full-disk-remembers-a-rotation-without-its-block.md).

On commit 22a8bab, 2,500 ran from each of 70,410,000 and the same place in the other ranges. One failed, by [another](bugs/bug-8.44-rotated-machine-far-behind-is-not-served.md).

A seed takes about 0.17 s of one core on an AMD EPYC VM.

## Random schedules

On commit 22a8bab, 200 seeds with 100 machines broke no promise. One (983933727) failed for a gap in its record, on a busy host: a transfer had not begun by its revocation. Five with 40,000 passed on 0.5.0.

## The soak

For 30 minutes, 500 machines make 3 rotations and 30 exchanges a second, and ten of them lose power each minute. A gauge is flat if
its lower quartile in the last third of the run is at most 5%, or 2, above that in the middle third.

On four cores of its own, with `GOMAXPROCS=32`, the static build of 0.5.0 (commit af02d79) and the seed 79488194, every promise held over 5,465 updates and 59,643
checks of P6, and all 64 gauges were flat. The servers' resident memory rose by at most 1.4% in the last third. These are the lower quartiles in each third:

| Process | Resident memory, MB | Heap goal, MB | Open files | Goroutines |
|---|---|---|---|---|
| The first replica | 53, 58, 58 | 22, 27, 27 | 48, 48, 47 | 83, 83, 83 |
| The first signer | 49, 53, 54 | 23, 24, 24 | 29, 28, 29 | 55, 55, 55 |
| The worker, with all the machines | 672, 689, 699 | 576, 595, 597 | 2,553, 2,582, 2,598 | 7,074, 7,030, 7,057 |

The soak passed again on commit 22a8bab with the seed 70410077, where the worker's resident memory was 772, 820 and 844 MB.

The worker gains about six machines in each third, since revoked ones keep running, and its record keeps every head. By these levels, the rule misses a leak in
the agent of less than about 3 kB a minute for each machine. Go keeps pools for each processor, so levels depend on `GOMAXPROCS`.

## Fuzzing

```
grep -rn '^func Fuzz' --include='*_test.go' . | sed -E 's|^(.*)/.*func (\w+).*|\1 \2|' |
  xargs -P 8 -L 1 sh -c 'go test $0 -run "^$" -fuzz "^$1$" -fuzztime 10m -fuzzminimizetime 1x -parallel 1'
```

The 24 targets of 0.5.0 (commit af02d79) passed ten minutes each, with 305 million inputs in all.
On commit 1ec88d0 all 31 passed a minute each, and so did nine on 047c85f whose packages had changed since.

## The independent record

The counts are from `--seed 653483 --for 1s` on commit 404d5b31, on eight cores. One relayed pair broke P6 talk, by 0.5 s after a cut, which is a known issue.
Two runs on a starved host broke it [far more often](check-api-nat-and-restarts.md).

| Check | Broken by a record in which | Checked |
|---|---|---|
| P1 gate | a line passes though either end had shown, before it was written, a head that excludes the other | 208,755 |
| P1 shut-out | a revoked or cut-off machine is answered by one that knew it | 23,970 |
| P2 kept | the final log lacks an acknowledged join, rotation, departure, revocation or change, at its receipt's height and head | 1,363 |
| P2 once | the log repeats an update, or breaks a signer's sequence or a machine's generations | 1,872 |
| P2 order | no single order fits the receipts' heights and their times (porcupine) | 1,363 |
| P2 lifecycle | a machine's answers fit no one life of joining, rotating and going (porcupine, without the log) | 939 |
| P2 reach | a resident takes over 60 s, apart from its own faults, to show an acknowledged height | 6,370 |
| P3 forward | a machine's head falls, unless its own disk was wiped or rolled back | 11,235 |
| P3 agree | a status or final log has another head or other trusted keys than the log at that height, or a fork alarm | 23,247 |
| P4 key | a member shows a key that the log never gave it, or that its own head has replaced | 10,718 |
| P4 restart | the first status after a crash is not that of a member, on the old key or a newer one | 24 |
| P4 mid-rotation | the same, counting only crashes with a rotation unanswered | 22 |
| P5 lock | the lock is off, and no secret that this head lists had been presented | 23,205 |
| P5 secrets | a node takes a secret that it never listed, or has stopped listing | 450 |
| P6 talk | two healthy residents exchange nothing for 5 s, whatever the replicas, signers and disks | 96,907 |
| P6 alone | the same, counting only echoes with every replica down | 12,569 |
| P6 back | a resident ends outside the mesh, or a replica or signer below an acknowledged height | 36 |
| P2 majority | an update is acknowledged though most replicas were dead or hung since it was asked for | 203 |
| P2 votes | the same, with no quorum of signers able to sync | 236 |
| P2 resume | nothing is acknowledged for 60 s with every server up | 1,363 |
| revoke true | `revoke` claims what that signer did not do, or misreports how a machine went | 364 |
| revoke cuts | a healthy resident talks to a machine 5 s after a signer called it revoked or blocked, or ever again | 9,347 |
| denial alone | the same, counting only attempts with every replica down and the revocation unsealed | 90 |
| denial sealed | a blocked machine is still in the final log | 25 |
| show current | `show` misses an update that was acknowledged before it began, or differs from the log | 3,386 |
| tokens ended | a closed depot's token, or one from before a recovery, admits a machine | 13 |
| disk held | a node whose disk hangs claims a later block, or issues a token | 585 |
| disk alarm | no alarm is up 7 s into a hung write | 52 |
| members only | a key that no log lists is sent blocks, pages, addresses or a name | 937 |
| recovery | a gap had no alarm, a server had kept its disk, or the log goes on from a lower head | 3 |
| API scopes | a permit is served beyond its signer, scopes, depots or withdrawal, or an answer names another depot | 4,067 |
| API refusals | a request is turned down without a true reason | 1,877 |
| API limits | the log has more for a permit than it allows, or charges a repeat | 184 |
| API tokens | an idempotency key gets two tokens, or one that the log lacks | 466 |
| API reasons | a revocation has a receipt, and its reason is not in the log | 82 |
| API effects | a machine is revoked unasked, or by a request that said it had no effect | 165 |
| API listings | the pages miss or repeat a member, or have a machine that had gone | 115 |
| API progress | a stage is stale, a well machine is called off, or one that is counted as confirmed talks on | 584 |
| API events | a follower that resumes on any signer misses or repeats an event | 4,313 |
| relayed | a pair whose NATs allow no direct path gets no ping through a named relay | 40 |
| punched | a pair whose NATs allow a direct path has none before the faults begin | 22 |
| repeats | two residents exchange nothing for 5 s while old contacts' datagrams come again | 4,224 |
| short wait | nothing is sealed for 8 s after all signers restart under settled replicas | 5 |
| images | servers that go back to images lose a block that one site still has | 1 |
| switch | the rules switch before the last server's upgrade, or not within 60 s of it | 1 |

`go test ./e2e/promises/check` spoils a good record in 113 ways, at least one for each check, and requires that check to fail.
A starved host can break the limits of 5 s and 60 s. That excuses nothing, but a report of silence says how long the clients stalled.
These runs have no lying coordinator or signer, skewed clock, delay or spent budget. The simulation, the lab and the tests below have those.

## The independent record on separate hosts

`promises host` runs and records one node, `promises note` records a fault that a machine cannot see, and `promises check`
merges the hosts' records. Found the network as in deployment.md, with `--budget 256`, and bring the faults yourself.

```sh
promises host signer alice alice.jsonl --binary /usr/bin/meshlock --dir /data --number 1
promises host resident web1 web1.jsonl --binary /usr/bin/meshlock --dir /data --ip 10.0.0.8 --token-file token --residents web1,web2
promises check --skew 100ms *.jsonl
```

At commit 9ac1768, 3 replicas, 4 signers and 4 residents with their guests ran for seven minutes on 8 virtual machines, 10 ms apart, whose host drops unsynced writes.
No check broke, in 127,021 of the gate, 1,375 of acknowledged updates and 54,308 of residents' talk.

| Fault | On |
|---|---|
| Power loss | the leader, all replicas, all signers and all residents, twice each; every node, three times |
| One-way partition | replicas to machines for 25 s; signers to replicas for 15 s |
| Disks capped at 20 operations a second | two residents, which each rotated 27 times. Their longest silence was 0.29 s, but 37 of the 54 commands took over 5 s. |

That run checked no denial that stayed unsealed, no full disk and no packet loss.

## Bad input

```sh
go test ./e2e/badinput -v
```

No process may restart or pass 768 MiB. During each attack on a listener a machine must join, be revoked, and have that enforced within 60 s.
All 120 tests and subtests pass, and the largest process under attack on a listener took 199 MiB.

| Target | Input | Result |
|---|---|---|
| Replica, agent and token port, before and after TLS; control socket; metrics; dashboard; SOCKS | noise, oversized, truncated | Closed at once; the control socket after its 32 MiB |
| The same | silent, or a byte a second | Closed after 5 s; a link after 20 s, and SOCKS after 30 s |
| The same, and the overlay's and WireGuard's UDP ports | floods of connections and datagrams | Revocations get through |
| All three replicas and an agent, 48 links each | forged denials, small and of the largest size, forged forks and blocks, guessed secrets, false heads, look-ups, unasked roster entries, requests for every entry, answers left unread | Revocations get through |
| The same, from many addresses | forged denials and forks, rival blocks and look-ups from 256; answers left unread from 96 | Revocations get through |
| Token, genesis, card, application, proposal, permit, secret, exported log, backup, keys, settings | empty, truncated, noise, 2 GiB; keys that ask for 4 GiB; backups that escape or swell | Refused with the cause, and nothing changes |
| The files of a machine's and a signer's store | empty, truncated, noise, 2 GiB | Mended from other nodes, or reported |

Memory still grows with the number of open links, up to their limit. Floods from more addresses, from a signer's or
replica's own address, or at 40,000 machines are not tested.

## Bad disks

```sh
go test ./e2e -run '^$' -bench 'RevokeOnBadDisks|RotateOnSlowDisks' -benchtime 5x -timeout 1h    # E2E_BENCH_BINARY=/path/to/meshlock times another build
```

Three replicas, four signers and three machines run as real processes on loopback, and the benchmark delays, hangs or fails their syncs from outside.
Bare WireGuard with a fourth machine's key sends a byte every millisecond. The time runs from starting `meshlock revoke` until the last byte arrives.
Each fault alternates with a twin that has the same load and healthy disks, and should be within 100 ms of it.

Times are median / max, of five runs at commit 8b8c4b5 and three of 0.5.0. The cases ran side by side on a VM with 32 AMD EPYC cores (Zen 3). A run gives up after 20 s.

| Fault | Healthy twin | With the fault | 0.5.0, healthy | 0.5.0, with the fault |
|---|---|---|---|---|
| The machine's syncs hang | 17 / 25 | 19 / 24 | 31 / 31 | over 20,000 |
| Its syncs report a full disk while 3,000 machines join | 17 / 20 | 15 / 19 | 26 / 33 | 1,069 / over 20,000 |
| The revoking signer's syncs take 30 ms, at 20 updates a second | 16 / 38 | 16 / 20 | 26 / 34 | 16,052 / 16,383 |
| The same with 500 ms | 17 / 24 | 15 / 18 | 26 / 32 | over 20,000 |
| The syncs of both the machine's relays fail | 15 / 16 | 13 / 14 | 19 / 24 | over 20,000 |
| All replicas are down, and the machine's syncs take 500 ms | 16 / 18 | 17 / 18 | 2,021 / 2,035 | 4,033 / 4,039 |
| The leader's syncs take 500 ms | 17 / 26 | 16 / 20 | 26 / 27 | 529 / 543 |

Two machines whose syncs take 600 ms, as on a disk of 20 operations a second, pinged each other every 50 ms through 44 rotations in 90 s.
The longest wait for an answer was 98 ms, against 3,026 ms on 0.5.0. Only syncs were slowed: reads and unsynced writes were not.
