# Checking the promises from outside

The simulation and the lab were written with the product, and share its assumptions. This check began from P1 to P6 and the
manual. It has three parts: a black-box record with its own checker (`e2e/promises`), bad input (`e2e/badinput`), and a
sceptical reading of `trust`, `feed`, `relay`, `host` and `agent`. [testing.md](../docs/testing.md) has the counts.

## What found what

Crashes, freezes, wipes and roll-backs broke nothing, and nor did power losses, partitions and full disks on separate hosts. Every fault below was found by reading, or by the
bad-input tests. Most came from asking what a *stranger* or a *slow* liar can do.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| A source that gave one true block, or one checkpoint, every 0.2 s always counted as answering, so no other was asked. A hijacked replica could hold a machine that was far behind for hours (P2, P6). | 600 blocks behind, an honest source went unasked for the 3 s that a gossip visit lasts | A source that the node dialled, a signer or a replica is asked after 2 s, whoever else is answering |
| Strangers that claimed a high head and never answered did the same | 500 links; the same test | The same |
| Forged UDP probes filled gossip's three leads, so a machine whose parent withheld learnt nothing until it went stale | still behind after 20 s | A machine that has had to drop a lead looks elsewhere, as a stale one does |
| The reactor handled all that had queued, up to 64 MiB, before anything else. Limits counted bytes, and some bytes cost a signature check. | 48 links to each replica: with forged notices or rival blocks a join did not finish in 30 s; with forged forks a revocation took 13 s | Accepted links get 10 ms, and then take turns by address. The worst join and revocation then took 2.6 s and 0.9 s. |
| One frame could cost seconds: 256 notices of 64 approvals, or 16,384 rival blocks with a seal check each. A forged block was replayed before its seal was checked. | the same floods | One dear notice to a frame, one rival compared, and the seal of a large run first |
| Answers that were never read were capped for each link only, and by their bytes alone | 48 links grew an agent to 4.6 GiB | 64 MiB for each address, with each frame's overhead counted |
| Large frames take several times their size once decoded | 635 to 751 MiB under rival blocks, after the fixes above. The first guess, closed links that kept their half-read frames, was a fault too, but mending it changed nothing. | The intake is 32 MiB, not 64: 438 and 463 MiB |
| One address could use up the requests of all who are not signers, and so stop joins and rotations | reasoned; the flood of look-ups did not reach that rate | Each address has a small allowance of its own |
| Every refused answer was logged | reasoned | One line a second |
| SOCKS and `ping` by name needed a replica whenever the peer was not live (P6). The black-box run missed it, because the peer that had not restarted always dialled first. | reasoned, then kept as a test | Names that have worked are kept on disk |
| `--cut-off 36h` trusted the coordinator's dates, so a thief who held it too could backdate admissions and keep them in. The manual only warned. Refusing to vote on a wrong date would make sealing depend on clocks. | reasoned, then kept as a test | A signer notes the blocks that reach it over five minutes after their dates, and refuses a time that depends on them. [cut-off-times.md](cut-off-times.md) closes those five minutes. |
| `enable --hash` took a spent secret's hash, which leaves the lock off | reasoned, then kept as a test | Refused |
| A machine read a damaged file whole | 2,086 MiB for a 2 GiB file of heads | It reads 384 MiB at most |
| Pebble read an oversized `OPTIONS` file whole, and the store test left that file out | the test, with that file put back | One over 1 MiB counts as damage |
| Damaged keys could ask scrypt for 4 GiB, and a small backup could fill the disk | reasoned, then kept as tests | Both are capped |

For the flood, two other fixes were weighed and not built. Closing a link at its first bad signature does nothing about requests
that are valid and dear. A price for each kind of message must be kept right by hand. Measuring the time covers kinds that
nobody has thought of.

## Does the check have teeth?

Each check fails on a spoiled record. That says nothing of the load, so four faults were also planted in the binary, and one short run made of each:

| Planted | Reported |
|---|---|
| Live peers are not removed at a new head | P1, 178 lines |
| The gate ignores a cut-off | P1, 1,111 lines |
| The lock stays off after new secrets | P5, 115 statuses, and P1 |
| Appended heads are not written | P3 and P4, once each |

## A false alarm

One run (seed 423478) reported P6 broken: 22 s without an echo, for two pairs. The host was shared with a 40,000-machine lab run
of higher priority. The recorder itself fell from about 400 events a second to between 1 and 160, one `status` took 11 s, and the
pair that was examined passed lines the other way meanwhile. So the cause is taken to be the host; that is inferred, and the
record could not prove it. Clients then began to record their own stalls, and that time was left out of the limits. That was a looser
check than the first, since a product that starves its host would be excused too. Stalls are now only named in the report.

## The second pass

The changes after 0.1.0 were read in the same way, and every run was made again with new seeds. The replica's early start, the
roster's shelves and the journalled jumps gave up no fault, to reading or to four new fuzz targets.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| One replica that answered datagrams and served no link kept an empty machine empty. It was always asked first, and a change had just taken away the visit to a random replica. | found by reading; still empty after 60 s in a test | Each new plan starts at the next replica, and the visit is back once a replica has answered |
| A flood of large frames made garbage faster than a slow collection could take it | The suite passed, at 756 of its 768 MiB. Repeated, that flood failed 2 times in 8, and 6 in 8 on 0.1.0, at up to 1,183 MiB. | Large frames from one stranger's address are paced at 16 MiB a second: 106 to 121 MiB in 16 runs |

The first guess for the flood was the decoder, whose lists grew in small steps. Growing them fourfold was kept, but did not help:
4 runs in 12 failed, at up to 1,977 MiB. The collector's trace showed marks of 0.3 to 0.6 s on the overloaded host, in each of which the
heap grew by about 450 MB, and the next goal was twice that. The intake bounds what is held, and nothing bounded the rate. A memory limit
for the process was not built, because the directory's size depends on the fleet. With the pace, 48 such frames at once may crowd each
other out before they are whole, so that flood now also runs on four links.

## The third pass

Every run on one host was made once at 5add145, with new seeds but for the kept scenarios, and none failed. Rereading the caveats found one fault.
The manual said that a newer backup brings back tokens whose label was withdrawn. A script showed such a token refused as withdrawn, and then admitting
a machine. That was fixed in 851f3a9 ([token-labels.md](token-labels.md)), and the script passes there. The long runs were made before that fix.

| Change made after a failure | Verdict |
|---|---|
| A gauged worker collects at Go's default (d49acd7) | Stricter. The rule did not change, and it allows 5% of the live heap, which fell from about 910 to 300 MB. |
| A machine without a head is not compared with the genesis (bf0e0d9) | It accepts one kind of status that failed before, and only if that status claims nothing. Four spoiled records bound it. |
| The door lets 128 rotations through, not 32 (8275462) | No test was eased, but a stolen machine's first burst is four times as large. |

The smallest leak that fails the soak was computed from the gauges, and none was planted. On a level baseline it was 4.5 MB a minute for the 500 machines,
and is now 1.5, or 1.0 on top of this run's own drift. The first figure comes from minutes 10 to 20 of an unfinished run, and leaves out that a leak would also have
lengthened the old cycles. In that run's heap profiles, WireGuard's pooled buffers were 55 of the 60 MB by which the heap grew.

The worker's memory still rose by 1.3% in the last third, and its fleet by 1.2%. That the one explains the other is reasoned. The soak had four cores, and
the last one that failed had 32 threads.

Other caveats that were added, and stand: a machine that has lost its notices may believe the blocked machine; a notice that had not reached the heir by
a retirement stays only with its holders; and an heir with a slow clock that has heard no true time can be misled about a cut-off.

## The fourth pass

Two failures came between the passes. The separate-hosts run at 5add145 reported P3 agree broken, on one status of a machine in its first join that had no
head yet. That was the checker's fault, mended in bf0e0d9. And `e2e/hosts` failed once, because a killed agent's TUN device went before its lock did. 60f9ffb mends that in the product.

Every run on one host was then made once at 60f9ffb, with new seeds but for the kept scenarios. The soak passed with 32 threads. One random schedule of 200 broke P6.
The changes since 5add145 eased no test beyond bf0e0d9, which f30ba1e has since narrowed.

| Fault | Evidence | Fix |
|---|---|---|
| A machine with no roster knows only the replicas. With all of them dead or lying, its traffic waits (P6). | Seed 19404038: an exchange took 5.1 s. The lab's relay before each replica carries no datagrams, which is why the machine was still empty at 1.6 s. Repeated, 7 runs of 24. | In part, by 755d70d, which visits a prober at once: 1 run of 24 |
| A want kept "not in the roster" as its reason after the roster had come, so an unreachable member was called revoked | That schedule with a longer lie; then 16 of the same 24 runs | 082e03b: none of 24 |
| 60f9ffb missed `join` and `apply`, which took a dying agent for a starting one and timed out | Found by reading; shown for `join`, with `flock` in the agent's place | 3579c9c |

The separate-hosts run at 60f9ffb broke no promise, but showed a restarting agent's SOCKS port still in use: `Close` did not wait for its listeners. Its review also showed
that bf0e0d9 let a joined guest without a head pass. Both were mended.

## The fifth pass

At 755d70d the soak, 200 small schedules, and the black-box, upgrade and separate-hosts runs were made again with new seeds, on virtual machines, and none broke a promise.
A first batch of schedules was abandoned after 24 passes, because 12 others could not bind their ports and gave no verdict. Five schedules at 40,000 passed on one host. Fuzzing and the long simulation
were not repeated. A clean batch did not close the gap of seed 19404038, which 1 of these 600 schedules found. Calls and neighbours (8a8da15) were built for it.

## The sixth pass

The pass at 44b9ec4 was stopped early. Three of its 200 schedules failed, all through the lab. A second checker agreed, and found the mended lab as strict as before.

| Fault | Evidence | Fix |
|---|---|---|
| The lab took cut-off 0 from a wiped signer | Seed 642261796 | 75f8ed4: it asks a ready signer |
| Other faults kept the liar from every victim, so no lie was tested | Seeds 642261939 and 642261941 | 75f8ed4: such a lie runs up to 8 s over |
| A jump weakened the cut-off in a full disk's reserve | Review | 3ae5dac |
| A used-up token was issued again | Review | 6293f09 |
| Rules that no test guarded | 8 of 31 planted faults survived | d227e44 adds the tests that catch them |

## The seventh pass

At 3ae5dac one simulation seed failed, and every other run that ended passed, the one on separate hosts included. The schedules at 40,000 were stopped when 4 of the 5 had finished.

| Fault | Evidence | Fix |
|---|---|---|
| A replica that was still loading its directory served a jump without the re-vouches (P4) | Seed 1007205456, kept as a test | 4934397: the jump waits |
| After a restart on a full disk, a machine refused a newcomer that had been re-vouched within a jump (P6) | Review, then kept as a test | 4934397 |

## The eighth pass

Every run on one host was made once at 4934397, with new seeds but for the kept scenarios, and one simulation seed failed. Nothing else failed. The separate-hosts run was not repeated.
Both changes since 3ae5dac act only once a signer has been removed, and all 27,302 statuses of that run show the same trusted keys.

In seed 1021701788 a machine with a full disk had stored height 7 and enforced height 11, which revokes a second machine. It pruned re-vouches by the enforced head but served jumps from the stored one,
so the second machine landed on 7 and could not tell which of its keys was current (P4). 0.3.0 has the same code. 444ee7e prunes by the stored head. Those 6,000 seeds and the next 6,000 then passed, and the
rest of the pass was not repeated. This was the second such seed in two batches, so one clean batch proves little. Whether a member can suffer likewise, when an unstored head re-vouches it again, is not tested.

## Before the ninth pass

The loose ends of the earlier passes were followed up, and the caveats reread by someone who had not written them. Every fault here was shown by a failing test or a measurement first.

| Found by | Fault | More in |
|---|---|---|
| The eighth pass's untested case | A second re-vouch displaced the one that a full disk's jumps needed | [revouches.md](revouches.md) |
| Tracing the 7.1 s silence | Writes on a slow disk held up contacts, for up to 17 s | [slow-disks.md](slow-disks.md) |
| Thousands of seeds for two tests that had passed by their own | Forged probes kept a head from a machine for up to 75 s (P2). A moved machine visited itself. | [gossip.md](gossip.md) |
| Slow disks in the simulation, seed 2000021839 | A notice that was marked and never stored locked its machine out (P6) | |
| The caveats | Clones in turn raised no alarm. A pardon was called sealed, and then lost. An old disk revived a permit. A thief's machine was kept by name. A leaked token's machines could not be found. Dead tokens were kept, and dead secrets mixed with live ones. A discarded approval still counted. The 33rd poll showed the fleet as silent. | each subject's file |
| Reviewing those fixes | A copied key, or a name that is a key, had another machine revoked. Retractions could keep disks busy, or be undone by padding. Asking ahead stalled on an older source. | |

Eight passes had reread the caveats, and this reading still found nine faults. It differed in trying each doubtful one on the real binary. So the next such reading may find more.
One finding stands as a stated limit: whoever has the genesis can read the log.

## The ninth pass

Every run on one host was made once at af02d79, with new seeds but for the kept scenarios. The upgrade was run from both 0.4.0 and 0.3.0. One simulation seed of 18,000 failed, and nothing else did.

In seed 1551802017 a machine raised a false clone alarm. A trace showed backups at 1.6, 2.9 and 4.1 s, restored at 2.8, 3.6 and 6.9 s, which lost the keys of generations 0, 2 and 5.
That is the history of copies that run in turn, which should raise an alarm. So the judge was wrong, and it was changed ([clones-and-weekly-rotation.md](clones-and-weekly-rotation.md)). The product was not.

A second checker agreed, but found the first new judge too lax: it passed a machine that was planted to give up its slot, and an alarm for a key of the current run. With both caught, the failed batch passed, and so did 18,000 new seeds.

The run on separate hosts could not be repeated. No virtual machines could be had, and the failed attempt used up the allowance.
Its faults were run in 11 network namespaces instead, with ext4 on loop devices, and broke no promise. By mistake, runs of 40,000 machines shared the host for its last five minutes.

A rehearsal of that run failed two checks. P2 reach failed because the rig left three nodes stopped. P2 order failed on one answer: a signer that had been off was told to revoke a guest
that had left meanwhile, and gave the receipt of that departure. The check allows only the reverse, and passes without that answer. It was left as it is, since it errs on the strict side.
By reading, `revoke` then says "Revoked" for a machine that had left.

No fuzz target read the agent's `displacements`. `FuzzDisplacements` now does, and passed ten minutes, with 105,791 inputs. `FuzzMessage` already covered both messages about retractions.

Against running signers of 0.4.0, `permit withdraw`, `list --token` and `--keep` by name exited with 5, and a dry run of `--keep` by identity worked. That was tried once, and no test repeats it.

## Not fixed

- On an overloaded host, `signer-removal.json` broke P6's 5 s in one run of three, and so did 0.4.0 in its one run ([one-host-floor.md](one-host-floor.md)).
- A machine with no roster waits for gossip if the replicas, its neighbours and those that would call it are all down. P6 makes no such exception.
- A full disk's reserve [has limits](../docs/machines.md#files). For one, a jump after a restart spares all that joined since the stored head, whatever the cut-off.
- A key switch silences a pair for about eight syncs, so above 0.5 s a sync it passes the lab's 5 s. On capped disks it took 7.0 s ([slow-disks.md](slow-disks.md)).
- A machine obeys a stolen signer's notices if a liar keeps the removal from it, from its peer and from all that they ask in 4 s ([notices.md](notices.md)).

## Not proved

- Floods from more than 256 addresses ([many-addresses.md](many-addresses.md)), floods from a signer's or replica's own address, and floods at 40,000 machines.
- The black-box runs have honest, failing nodes. Liars, forks, skewed clocks and notices are checked only by the project's other tests.
- P1 is seen through `status`, polled every 0.3 s, so a leak shorter than that after a new head would not show here. A revoked
  guest runs the honest agent, and stops itself once it knows.
- A wrong secret is refused by the command before it reaches a node. Only the flood of guesses tries the node's own check.
- The black-box runs use userspace networking. `e2e/hosts` covers the TUN device, without these faults.
- P6's 20 s is this check's own number. The clients redial every 4 s, so it cannot measure a shorter outage.
- On separate hosts only the cut from replicas to machines outlasted P2's 60 s, and only that and the cut from signers to replicas P6's 20 s.
- The separate-hosts run is from 3ae5dac. Neither it nor the run in namespaces removes a signer. So cut-offs and re-vouches have not met real power losses or full disks.
- Jumps that wait for a replica's directory keep their turns, so 64 of them hold up its other large answers until it has loaded. This was read, and not measured.
- Only the upgrades from 0.3.0 and 0.4.0 were run at af02d79. Going back to an older version was not run.
- A rolled-back machine is excused until it is a member again, and that needs the coordinator if it has lost its key.
