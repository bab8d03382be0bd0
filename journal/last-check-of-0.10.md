# The last check of 0.10.0

The record, the simulation, random schedules, the soak, the older scripts and the fuzzers ran once more with new seeds, by a tester who wrote none of the product.
All shared eight cores of a busy host. **No run lost confirmed data, or let a machine past a gate or a filter.** They found three faults of the product, which are fixed, one that is open, and four of the checkers.

## Faults of the product

| Found by | Fault | Fix and test |
|---|---|---|
| Random schedule 7200010 | A call between two handhelds took 5.1 to 5.7 s on a calm network. | 50367b84, `TestOneLateAnswerLeavesTheNextCallTimeToMakeUpForALoss` |
| The record, 1936331 | A wiped signer kept a denial from above its head, and its `unsealed` alarm named "invalid IP". With another machine in that slot, it would have named that one. | d4028aef, `TestADenialOfAMachineAboveTheHeadNamesNoOtherMachine` |
| The record, 1584971 | Between crossing a gap and the recovery's seal, a command ended with 4, "block 924 is not in the log". It now ends with 5. | 4189130d, `TestAHeadThatAwaitsItsRecoveryIsNotYetSaved` |
| `TestD6No…`, seed 7100056 at 64087ee1 | **Open.** One removal overtook another and kept a machine. Two signers were off just then, and never raised `lapsed`. The others did. | The overtaken proposal is mailed once. To repeat the mail, signers would have to store it. |

**The late call.** The first guess was a starved host, but the same call was late in the next run too. Ten seconds earlier its caller had called into a depot that was cut off, and had been answered after 4 s.
It took that for its own round trip, and sent the next Call's copies 2.4 s apart. Only the third copy went through a relay that the callee had a link to.
The pause between copies now stops at 1 s, where the Call's lead already stopped growing, and that call takes 2.4 s. A limit on how fast the estimate grows would make it quicker still.
That was not tried, since it changes every call on a full line, and the bound changes only estimates above 0.8 s.

## Faults of the checkers

- **The record's fork** took a machine's tags to shut it out, while the last rules only reported (seed 1700100, 1,005 breaches). The heal had carried the loss of the tags over. The load now sets enforcing rules before the fork.
- **The simulation** called a clone alarm false, though the joiner had been restored to a disk from before its first node key (seed 2007200502 at ef27c68c). The judge now overhears the keys of requests to join.
- **`FuzzFlow`** expected a field back that a flow does not use. The new fuzzer of records forgot that a torn record may claim the bytes after it.

## The record

| Seeds | Commit | Flags | Cases | Breaches |
|---|---|---|---|---|
| 1670590, 1670591 | 64087ee1 | cuts, power, clocks, rules, fork | 958,736 | 0 |
| 1172020, 1172021 | 64087ee1 | ends, tokens, crowd | 697,499 | 1, on starved cores |
| 1936330, 1936331 | 64087ee1 | upgrade | 425,135 | 174, all the alarm above |
| 1584970, 1584971 | 64087ee1 | all but upgrade | 1,644,444 | the exit code above, and 207 on starved cores |
| 1700100 | ef27c68c | cuts, power, clocks, rules, fork | 414,235 | 1,005, the checker's |
| 1700200 | ef27c68c | upgrade | 151,248 | 0 |
| 1700300 | ef27c68c | ends, tokens, crowd; one round | 300,965 | 0 |
| 1700400 | ff1dfcea, with the mended fork | rules, fork; one round, three residents | 235,480 | 0 |

The one breach was a pause of 1.4 s that began 1.3 s before the new key took effect, while the other callers' echoes were also 0.5 to 1.3 s apart.
Of the 207, 197 were such pauses and 10 were silences of up to 6.7 s. Two networks with every load shared four cores with other tests, and the recorder itself was held up for about 20 s of each minute.
The thirteen that the judge printed fall within about the same two minutes in both networks. The others were not traced one by one. Give a network with `--crowd` four cores.

## The simulation

| Tests | Commit | Seeds | Failed |
|---|---|---|---|
| Races, returns and recoveries | 64087ee1 | 150 each, from 7100000 | 1, the open fault |
| `TestSeedsKeepEveryPromise` | ef27c68c | 870, in hundreds from 7200000 in each of the four ranges | 1, the checker's |
| The same | ff1dfcea | 1,100, from 7400000 | 0 |

## Random schedules

Each had 100 machines. Of the 25, 11 had access rules and 13 had handhelds that roam. None broke P1 to P5 or P7.

| Seeds | Commit | Result |
|---|---|---|
| 7200000 to 7200011 | 64087ee1 | 9 passed. 7200008 had a late call and 7200009 a missing transfer, beside the soak and the fuzzers. Both passed at ef27c68c with more processor time. 7200010 had the late call above. |
| 7300000 to 7300012 | ef27c68c | All 13 passed. |

7200010 still fails for want of a sample. A handheld boots behind the log, and its caller is revoked 2.7 s later. The lab expects that transfer to flow 1.5 s after the boot,
and the handheld answered another caller only after 2.9 s. That is within P6, and was not traced further.

## The soak

Seed 70211 at 64087ee1 kept every promise for 30 minutes, and **failed on five gauges**.

- The replicas' open files rose from 47 to 52, and one's goroutines from 56 to 60. The 18 revoked machines keep running, which would explain six links each. In a run of 14 minutes with no revocations and no joins, the files stayed at about 44.
- The worker's heap goal rose by 6.2% in the last third, against a limit of 5%. In heap profiles of the shorter run, the only site of the product that grew by over 1 MB was the list of changed slots.
  That stops at 20,480 entries, which the soak does not reach, and it explains about a fifth of the rise. The lab's tap and record grew too. The rest is not traced.

The shorter run is no test of the promises. It gave 100 machines 6 rotations a second, and the busiest machine's queue of rotations was still 8 minutes long at the end.

## The older scripts

24 of the 26 that failed on 0.9.1 pass at 64087ee1.

| Script | Cause |
|---|---|
| `relay-is-lost-with-its-public-address` | It names the relay by address. The fix is a DNS name, and the project's version passes. |
| `userspace-is-slower-under-loss` | 59 Mbit/s against 110 for 0.9.0, where it asks for two thirds. That is one run on crowded cores, and agrees with [the missed target](userspace-tcp-under-loss.md). |

Of the seven scripts for the shelved rules, four pass unchanged. Three use an older form of `tag`'s answer, or let an agent of 0.9.0 join a new network, and the project's versions pass. `streams` passes.
`old-unfinished-work` approves proposals before the switch, which the manual now rules out. Without those two checks it passes from 0.9.1. The loads for one busy process, and the scripts that need the deleted judges, were not run.

## Fuzzing

The coverage of the fuzzers' samples showed new decoders that none reached. Eight targets were added for them: a signer's histories of silence and counts of expiries, past admissions, a permit's machines,
a machine's bulletins, the list of machines, a permit's file and the framing of records. All 80 targets then ran, 23 million inputs in all, and none found a fault of the product.
51 had 60 s on a shared core, and the other 29 had 25 s. `FuzzPatched` once ended with the fuzzing engine's own "context deadline exceeded", and no failing input.

## On the last code

The same commands ran again on e2256ae0, with new seeds, side by side on 32 cores. This time the author of the last change ran them.

| Check | Result |
|---|---|
| The record: 878521 and 878522 with every fault, and 68001 with ends, tokens and a crowd | No breach in 962,469 cases |
| The record of an upgrade, 619716 | No breach in 193,917 cases |
| The simulation, 400 seeds from 7500000 | All passed. |
| Random schedules, 277005366 to 277005377 | 11 of 12 passed. |
| The older scripts | 25 of 26 passed. field-11 fails as above. |

In 277005368 one call to a handheld took 5.07 s, of which 4.2 were spent on WireGuard's handshake after the contact. That network loses 1% of its packets, and machines had roamed 2 s before.
The call was on time in three more runs of this commit, and three of 2af01473. **The cause is not known.**
