# Status of 0.9.0

Version 3 of the rules is on, for new networks and by the automatic switch. No speed work has begun. [Known issues](../docs/known-issues.md) lists what is open.

## Targets

| Target | Measured |
|---|---|
| Every class A case of 0.8.0 passes or is replaced | Of 33 scripted cases, 30 pass, some of them rewritten for the new rule. Three went with the inferred depot closure, and property tests replace them. The nine class C cases are deleted. |
| `smoke` and the five `-quarter` scenarios keep every promise | They did, in one run each on one host. `failover-quarter` had one late exchange of 20,400 in one of four further runs. |
| G1 to G7 checked by someone else on real processes | In part: 18 faults were found and fixed. A stolen signer was tried against G1 to G5, and a lying coordinator only as a replay against G5. |
| U1 to U5 with real 0.8.0 processes, and the stores of four releases | `e2e/upgrade` passes. |
| NAT: 37 of 37 pairs | 37, in two runs, where 0.8.0 had 7. Those that cannot dial are all relayed: there is no hole punching. |
| A relayed first reply in 6.3 round trips | 19, and 48 from a caller without UDP to a public machine. |
| Relayed throughput of 85% of direct; traffic resumes 3 s after a relay freezes | 91% and 1.6 s, on a busy host. |
| `go test -short ./...` in three minutes on 32 cores | 112 s, in one run. |
| At most 75,600 shipped lines | 84,900. |
| Half of the 151 intervals | None fewer. `feed.peer` is unchanged too. |
| A smaller `Signer` | Its package has 319 methods, where it had 503. Admitting and starting have packages of their own, which hold no key. |
| A manual of 22,000 words, and a README of 800 | 63,600 and 700. |
| Peak, Speed, Scale, the API, access rules and names | Not begun. Version 3 has room for tags, rules, scoped permits, reasons, expiry, adopted tokens and chunks. |

## The main job

`enforced_ms` on one host of 32 cores, with 10,000 machines running, one run each at fc905191:

| Scenario | p50 | p99 | Other |
|---|---|---|---|
| `cold-storm-quarter` | 64 | 260 | The last roster took 37 s. |
| `restart-quarter` | 56 | 230 | |
| `signer-removal-quarter` | 67 | 331 | 99.75% replayed |
| `split-view-quarter` | 86 | 1,393 | |
| `failover-quarter` | 87 | 366 | |

`failover-quarter`, timed alternately on another such host, **is slower than 0.8.0**:

| | p50 | p99 | Sealed, p99 | Replayed | Late |
|---|---|---|---|---|---|
| 0.8.0 | 119, 175, 176 | 438, 582, 812 | 1,400, 1,651, 2,826 | 100%, 100%, 93% | none |
| 18595b7d | 308, 332, 262 | 997, 941, 806 | 4,968, 4,243, 3,525 | 99.99% | **1**, 0, 0 |

That host was short of processor time. Three things changed, and their shares were not measured apart. Lab machines now keep the copy in `/run`, which took 8% of a profile, and a reserve of 9 MB.
Roster pages are twice as large. No machine skips signatures any more. Half of the copy's cost was in listing changed entries, which has been mended since, and not timed again.

## Fault tests that changed

[The review](review-of-changed-tests.md) lists each one that is weaker than in 0.8.0, and why. These changed after it:

- `TestV4AnOldProof…` and `TestG4AFlood…` had lost their faults, which two mutants showed. Both are stricter again.
- The lab's NAT test was an expected failure for every hidden pair. Now every pair must connect, and at most a fifth of the exchanges may be late.
- The lab's public run required that no exchange be relayed. It failed once relays existed, by 1 of 141, and now requires five direct exchanges for each relayed one.
- The emulated NAT's tests took a free TCP port for UDP too, and once met another program's socket there. They now check both, outside the ephemeral range.

## Noticed and left

- **A regression:** if the roster outgrows a full disk's reserve, the machine passes no traffic after a reboot until a node brings that head.
- **Wrong answers that remain:** token withdrawals on a superseded branch are lost; a container's connected socket reaches a reused address; `fleet` can call a running root silent.
- G7 holds only once support for agents of 0.8.0 has ended, so the code for unbound rosters stays.
- Servers that are restored under running machines now need `recover`. A lost branch that is N blocks higher costs N empty blocks, which was not timed for large N.
- Nothing prunes expired token records. A stolen signer can add them at the rate of admissions.
- `disk.Detached` writes on threads with their own descriptor tables. It has had two bugs, and adds about 0.1 ms to each write.
- The lab's relays have no UDP port, no `firm-` scenario has been run, and relays have no metrics. [Relays](relays-for-nat.md) has the plan for the rest of NAT.
- The signer's voting, revoking and approving, the feed and the commands' workflows are not split yet. The manual still has the old terms.
- The README's figures are of 0.7.0, and its two commands were not run on two cores.
