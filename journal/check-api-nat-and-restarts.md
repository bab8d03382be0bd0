# An independent record of the API, NAT paths, restarts and the switch

**Problem.** The HTTP API, relays, contacts in datagrams, the signers' shorter wait and the switch to version 3 had only their authors' tests.
A model that wrote none of that code brought [the list of promises](../e2e/outside/promises.md) up to date, and held a record of real clients to it.
Access rules and expiry are not in the list or the load yet.

## Method

`e2e/promises` gained API callers, event followers, a plan in network namespaces, and 15 checks. [The testing page](../docs/contributing.md#the-independent-record) describes them.
The Go driver was extended, and not the Python one, because it already takes the truth from exported logs and reaches a recovery.

Each new check fails on a doctored story in `go test` (39 more spoilers). Each also failed once on a doctored copy of a real record.

## What broke

| Fault | How it showed | State |
|---|---|---|
| **A join never ended** in a network of at most eight blocks that had named two relays. A download in chunks ends with its epoch, and a joining machine refuses a head below its token's epoch. | The first run behind NAT | Mended: it asks that source for checkpoints. `TestAMachineJoinsThoughTheBlocksThatItLacksSpanSeveralEpochs` |
| **Any join crashed a replica** that was loading its directory. The change was minutes old. | The second run, and 11 of 3,000 simulated seeds | Mended. An existing test showed it. The driver now reads every log for panics. |
| **A hidden pair was silent for 5 to 9 s** if an end rotated twice while its relay was a wave behind. The relay held a key that no later head could pass. | Two pairs in one run, and 15 of 40 simulated seeds | Mended: the end sends its new credential. None of 240 seeds then reached 4 s. `TestTwoHiddenMachinesThatRotateTogetherKeepTalking` |
| **A running machine was called `off`**, so a wait could succeed without it. It was a root behind NAT, the replicas had just restarted, and the two polls were 0.4 s apart. | Once, and once more on a starved host | Mended by the wait's author, in be0b243f. It did not show in 1,292 later judgements. |
| **A follower missed events with no `gap`** if it had stopped inside the last lost block. The gap had the ID of that block's first event. | Reading the code | Mended. `TestAFollowerThatStoppedInsideTheLastLostBlockIsToldOfTheGap` |
| **Relayed pairs took 6.4 s to talk after a cut** of 14 s that took in the relays. A root rested a relay for up to 8 s. | Three pairs in one run | Partly mended: 3 s while it has no relay. The worst of 60 simulated cuts went from 7.75 to 4.75 s. |
| **`ping` said "direct"** for a site without UDP. It reads the path after the reply, and by the code a peer that has just been removed has none. | Once | Mended: it pings again. Only the check `relayed` covers this. |

**Open.** Two later runs each had one pair silent for 5.2 and 5.5 s, counting the time just before and after a cut. In both, an end behind a NAT with random ports rotated during the cut.
In simulation that takes up to 4.75 s after the cut, in 50 seeds. The checker excuses none of this, so the command can exit with 1 for it.

**Open, and not traced.** Three networks behind NAT (seeds 675620 to 675622, on 5a451ff8) shared eight cores of a host with a load of 260. P6 talk broke 128 times, for up to 14 s, one ping timed out, and one short wait took 11.7 s.
The recorder did not stall, but the median echo took 100 ms where it had taken 30, so the nodes were probably starved. A regression since 404d5b31 is not ruled out.

## What held

One run of all three plans on 404d5b31, with eight cores to itself, broke nothing else. The testing page has its counts.
In all 16 networks that ran to their end, no check of P1 to P5, of revocations, or of the API's scopes, retries, limits and events broke.

- **The shorter wait.** Sealing resumed 1.5 to 3.5 s after all signers restarted, and after 7 and 11.7 s on a starved host. Servers went back to images ten times, and lost nothing.
  In at least two of those the replicas were still behind when the signers started.
- **Paths.** All 21 pairs connected. Those that can go direct did so.
- **Simulation.** 3,000 new seeds on d20bd407 (750 from 490,180,000, and from the same place in the other ranges) had the crash above and two mistakes of the judge, below. 1,600 more on 0150039b (400 from 490,190,000, and so on) broke nothing, though one batch was failed for having drawn no "denial".
- **Random schedules.** 60 new seeds, from 977354795 and 18962229, broke no promise. 18962255 failed for its record: two of three transfers had not flowed before the rules forbade them. That was mended in 98dcd77a.
- **Fuzzing.** 18 targets that outsiders can reach passed 45 s each. Two are new: the API's requests, and a stranger's datagrams at running agents. The second builds a fleet for each input, and managed only 537.

## The 18 breaches of `record/load --seed 1`

That record was not kept, so the seed ran twice more, on a host with a load of about 100. A seed fixes no timing. In the first run a hang-up signal from the shell killed five servers, so only some of it counts.

| Breach | Finding |
|---|---|
| 13 of R1_R3 | A stale judge. It now accepts the refusal of a reused name only if the log shows the predecessor. The second run had 18 such refusals, all true. |
| M3_M4_M6 | A stale load. Its interrupted join lacked `--depot`, and the repeat was rightly refused for naming another depot. It showed 7 times, and not once the two commands agreed. |
| R8's missed doctoring | The doctored packet was one that the check does not count. It is caught now. |
| M15_M21_M26 | Once in the first run, where the judge did not know that the killed signers were down. Not in the second. **The original is unexplained.** |
| P6_M12 | It did not recur. **Unexplained.** |

Each run also had one breach of R8. A machine was frozen for 2.7 s across a revocation, and packets passed for up to 43 ms after it thawed, until it had read the denial.
The manual counts only 5 s as a wake, and P1 goes by the machine's own view, so no promise broke. The judge still reports it.

## KS9 `off`

The bug is not gone, and the case had lost its fault. In 9 of 10 runs in one batch it passed, though the servers had sealed a rival block in the run that was traced.
The holder's old link retransmitted the denial into a frozen replica's socket, and the servers sealed that again. The case now cuts the holder off first, and fails on a rival block alone. It showed its bug in 8 of 8 runs.

## Wrong guesses, and changes to judges

- **The simulation's G6** failed twice where no agent had lasted until its tmpfs copy, and the disk was sound again at the next start. That start has no evidence, so the judge now looks at the disk anew. Nobody else has read this change.
- **Linux's NAT does not keep one port for each host** when neighbours use the same port. One pair in 22 stayed relayed, probably for that reason. The test's NAT now gives each host a port. Real depots will relay more pairs than the table of paths suggests.
- **The first images proved nothing.** Sites that had only just been cut off had the later blocks as soon as they were mended, apparently from the dead servers' sockets. The fault now waits until their links have ended.
- **`revoke true`** refused a receipt on a repeat, which R10 promises. Such an answer must now pass both of the check's tests.
- **Four networks ran at a load of 220.** Their clients stalled for 1 to 7 s, P6 talk broke 31 times, and the upgrade ran out of time. Give the command cores of its own.

## Not covered

No delay or loss, no TUN mode, no depot of more than three residents, no spent signer's budget (the API's 202), and no upgrade behind NAT.
The record shows that contacts' datagrams flowed, but not which share of contacts used them.
