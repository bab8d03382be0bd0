# Tests that had been loosened

**Found by** an independent reading, by a model, of every change since 0.7.0 that removes or alters a line of a test or checker.
It did not read new files or pure additions, and cannot show a test that was both added and loosened since. The counts are model-labelled.

| Files | Weaker | Stricter | Equal |
|---|---|---|---|
| 59 in the tree | 13 | 17 | 29 |
| 13 outside scripts that differ from the form in which they first showed a bug | 3 | 2 | 8 |

No test file or script had been deleted or renamed. Most changes had a sound reason, but gave up more than it called for. Two hid a fault.

## A denial that stayed with one signer

**How it showed.** A test had gone from five signers to seven, and its five-signer successor restarted the denial's holder. In the simulator, withhold
denials for 5 s and restart nothing: five minutes later only the holder had the denial, the machine was in, and the retirement that the holder refused was unsealed.
It takes frames dropped on a link that lasts, so in life a lying replica. It has not been shown on real processes.

**Cause.** The feed tells a link its denials once for each difference of marks. A signer that refused a block for a denial did nothing more.

**Fix.** With such a refusal, it sends every replica the open removals, and the denials that the block's change puts at stake (`offerGrounds`).

**Cost.** Those frames, at most every 5 s while a leader asks for a refused block. No format changes.

**Test.** `TestARetirementWaitsForADenialThatOnlyOneVoterHolds` withholds for 1 s, 5 s and a minute, and restarts nothing. Without the fix the last two fail.

## Put back

| Test | Had lost | Now |
|---|---|---|
| `TestAnHeirKeepsNoLaterVouchHoweverSoonAfterTheClocksStepBack` | The long waits and the mail's return, for clocks that step back with no restart of the stolen signer | Wants a refusal or the right cut-off after each of them too |
| `TestTheFleetIsTheBackup` | Every seed had 5 s more to settle | No wait. One seed of 500 (249) then shows the open wait for depots that are off (KL17). |
| `TestCallsEndOnceTheTreeHasFollowedTheRanks` | The cap for each leaf | 150 again, besides 30 for each sender and a mean of 130. Its three seeds pass, but 3 of 24 others give 151 to 158, since stale leaves now ping replicas. |
| `TestAHeadIsNotConfirmedWhileALaterOneIsWithheld` | Withheld blocks whose proof arrives | Runs both. With the proof it wants a refusal or the newest head |
| `TestARealDenialPassesNothingWhileItIsDoubted` | Any bound on redials | Allows three contacts at most |
| The promises' check of P3 | A height in no final log was excused from the first export on | A node's export must hold all that it showed before that began |
| `TestOnlyTheFirstMachinesOfALateDepotVisitAtOnce` | Pulls that get no answer | Runs those, and empty answers |
| `upgrades/old-backups-revoke-pardoned-machine`, `recovery/ending-a-wait-frees-blocked-machine` | A store that shows as copied | Take the argument `copied` |

The reading also found that `TestAPeerOnASlowPath…` sent a stream in place of one packet, which hid a dead peer that was never called silent, and that
the judge of outside records excused too many answers of "no other node has confirmed". The first is [8.37](bug-8.37-one-packet-on-a-slow-path-is-never-missed.md), and the judge now holds that answer to account.

## What stays weaker

| Test | How | Why |
|---|---|---|
| The judge of outside records | Counts apart one fall of a machine's head after its disk was rolled back | The product does fall there, since the servers may have been restored too (X8, and the README's known issues). Without the exception 3 of 4 records fail. |
| The tests of `backup` with settings that cannot run | Accept a backup that names the file, where they wanted a refusal | The refusal was bug 6.69. |
| The test of a copy of a disk that took no writes | Wants the shadow's head kept, where it wanted it given up. The crash test has no copied disk. | Giving it up was bug 4.36. The case is an expected failure of 4.32. |
| Four mutants: no lock in the fleet, no roll call, an older page, no count proves a theft | Directed tests catch them, not random seeds | Each is still caught, but nothing shows any more that the storms would find such a fault. The searches were not put back. |
| `TestD7ADenialThatMissedTheRetirement…` | Seven signers, not five | With five the retirement rightly waits, which is the test above. |
| `stale_signer_tokens.txtar` | Wants no depot's token in an outage | The recorded cost of bug 6.6. |
| `strangers_test.go`, `observe_test.go`, `calls/large-udp-with-loss` | Waits 5 s for a line of the log; takes height 3 or 4; runs at nice -15 | The reading judged these slight, and their reasons sound. |
