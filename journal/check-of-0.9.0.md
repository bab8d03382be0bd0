# The independent check of 0.9.0

**Problem.** Access rules and expiry had only their authors' tests, and the last record had left breaks of P6 behind NAT untraced.
A model that wrote none of that code brought [the list of promises](../e2e/outside/promises.md) up to date, and held a record of real clients to it.

## The last run

On commit 4cc27786, eight networks ran side by side: four `plain`, and one each of `firm`, `upgrade`, `guarded-plain` and `guarded-firm`.
The host has 32 cores. Other checks ran beside them, and its load rose from 1 to about 60.
Small changes to the tunnel, the overlay and the agent (b55ecd96 to 7ef5d659) landed after that commit. No run on this page covers them.

```sh
PREVIOUS=/path/to/meshlock-0.8.0 go run ./e2e/promises --for 1s --seed 723114
```

**The product broke no promise.** The command still failed, because one of its 55 checks made a mistake.
After a recovery, a permit for `depot1` was shown two machines of `unknown-2b5300`, and `API scopes` took that for another depot. It is the name that stands in for `depot1` itself.
The commit "Let the record's checker know a depot by its stand-in name" accepts only that name for a permit's own depot. The same record then passes. Nobody else has read that change.

| Check | Ran | Reported broken | Slowest |
|---|---|---|---|
| P1 gate | 519,636 | 0 |  |
| P1 shut-out | 64,247 | 0 |  |
| P2 kept | 4,487 | 0 |  |
| P2 once | 5,840 | 0 |  |
| P2 order | 4,487 | 0 |  |
| P2 lifecycle | 3,230 | 0 |  |
| P2 reach | 21,104 | 0 | 9.8 s |
| P2 majority | 424 | 0 |  |
| P2 votes | 487 | 0 |  |
| P2 resume | 4,487 | 0 | 19.1 s |
| P3 forward | 26,272 | 0 |  |
| P3 agree | 54,650 | 0 |  |
| P4 key | 25,327 | 0 |  |
| P4 restart | 62 | 0 |  |
| P4 mid-rotation | 55 | 0 |  |
| P5 lock | 54,534 | 0 |  |
| P5 secrets | 1,344 | 0 |  |
| P6 talk | 236,945 | 0 | 2.1 s |
| P6 alone | 28,317 | 0 | 2.1 s |
| P6 back | 94 | 0 |  |
| P7 filter | 58,457 | 0 |  |
| P7 closed | 6,171 | 0 |  |
| P7 open | 1,964 | 0 |  |
| P7 resets | 927 | 0 |  |
| P7 undisturbed | 2,443 | 0 |  |
| P7 kept | 138 | 0 |  |
| why true | 390 | 0 |  |
| expiry true | 10 | 0 |  |
| expiry spares | 5 | 0 |  |
| expiry due | 2 | 0 | 33.9 s |
| revoke true | 1,135 | 0 |  |
| revoke cuts | 19,105 | 0 |  |
| denial alone | 243 | 0 |  |
| denial sealed | 52 | 0 |  |
| show current | 9,561 | 0 |  |
| tokens ended | 32 | 0 |  |
| disk held | 1,364 | 0 |  |
| disk alarm | 116 | 0 |  |
| members only | 2,475 | 0 |  |
| recovery | 6 | 0 |  |
| API scopes | 10,531 | 1 |  |
| API refusals | 5,739 | 0 |  |
| API limits | 485 | 0 |  |
| API tokens | 1,280 | 0 |  |
| API reasons | 328 | 0 |  |
| API effects | 523 | 0 |  |
| API listings | 418 | 0 |  |
| API progress | 1,618 | 0 |  |
| API events | 13,852 | 0 |  |
| relayed | 80 | 0 |  |
| punched | 44 | 0 |  |
| repeats | 7,645 | 0 | 1.9 s |
| short wait | 10 | 0 | 5.0 s |
| images | 2 | 0 |  |
| switch | 1 | 0 | 1.2 s |

## Method

`e2e/promises` gained the plans `guarded-plain` and `guarded-firm`. They are not in the CI, because their limits depend on the host's speed.

- **Rules.** Every two seconds or so, some signer changes a machine's tags or proposes random rules, through every fault and recovery. Four residents dial two ports of each other every second, and both ends write.
  The checker works out what the operator's own file allows. Each end may be at any height between its last status and the highest block that can have existed.
- **Expiry.** The period is 30 s. One of five idle machines is scrapped while the servers are well. During the faults, two or more are off together for 60 s, one is frozen, and another is scrapped.

Ten new checks judge these. They catch 22 doctored stories in `go test`, and each also caught a doctored copy of a real record.

## What the earlier runs broke

Nineteen networks ran before the last run, on a host whose load was between 40 and 350.

| Fault | How it showed | State |
|---|---|---|
| **A permit for one machine a day got two tokens.** A record that the signer had sent before a kill was sealed after the restarted signer had allowed the next request. The outbox gave that request a new number without judging it again. | `API limits`, seed 210682 | Mended in d406cc04. `TestATokenFromBeforeACrashCountsAgainstItsPermit` |
| **`ping` failed while other traffic flowed.** It sent one packet, within 30 ms of the peer's switch of keys. That the switch lost the packet is inferred from those times. | `relayed`, seed 833086 | Mended in 4cc27786: it sends again each second. `TestAPingOutlastsALostPacket` covers the repeating, but not the switch. |
| **A relayed pair is slow after a long cut.** The callee's roots take up to 3 s to link to a relay again. A caller that was declined just before then waits 3 s for its next round. | Up to 4.8 s here, and 5.5 s in the previous check. In simulation 9 of 1,200 cuts took 5.0 to 5.9 s. | **Open.** `TestARelayedPairTalksSoonAfterACutInWhichOneEndRotated` |
| **Constant polling puts off expiry.** One request for a revocation's progress every 3 s used up the fleet's polls, and over half of the roll calls then counted no absence. | `expiry due`, seeds 820320 and 642557 | **Open.** `TestADeadMachineExpiresThoughOperatorsKeepPolling` |
| **P6 on a starved host.** Nine silences of up to 5.9 s, in four networks behind NAT. | All within the same 32 s, as the load rose to 250. Eight had the end without UDP. | **Open**, and a known issue. No other network had one. The previous check's 128 breaks fit this, but their record was not kept. |
| **Restarted signers took up to 8.8 s to seal**, and one pair stayed relayed that could have gone direct. | `short wait` in two of those four networks, and `punched` in one | Not traced to the end. By the code, signers fall back to the full wait of 8 s if the depots' word takes over 2 s. |

With 1 s between a caller's rounds, none of the 1,200 cuts took over 4.3 s. That was not taken: it would triple the relays' handshakes for calls to a dead depot, and its cost at a peak was not measured.

## Wrong guesses

Two of the new checks first asked for more than the product promises, and were narrowed. Nobody else has read either change.

- **`expiry due`** failed through the polling above. The API's callers now ask for no revocation's progress while that one expiry is timed.
- **`P7 resets`** wanted a reset even while the peer was cut off. A caller that has rotated meanwhile has dropped that peer, and resets the connection only at the next contact. No line passed. Both ends must now be well.

## The other checks

| Check | Commit | Result |
|---|---|---|
| `e2e/upgrade`: 0.8.0 node by node under traffic, and the stores and backups of 0.5.0 to 0.8.0 | 4cc27786 | Passed. It leaves out the changelog's steps for alerts and firewalls. |
| Simulation: 150 seeds from 731,440,000, and from the same place in the other three ranges | 4cc27786 | Passed |
| Fuzzing: the 40 targets whose packages had changed since a57f58a6, for 8 s each | 4cc27786 | No failing input. `FuzzUpdateAfterARecovery` failed with the fuzzer's own "context deadline exceeded" as its time ended, and was not repeated. |
| The demo, from `go install` in a fresh clone and from the unpacked Debian package; `dpkg -i` in a namespace | fc6fe2e6; the last on d406cc04 | Passed. The versions are `0.9.0` and `0.9.0+1691.gfc6fe2e6`, since the package names its commit until that is tagged. |
| Simulation: 400 seeds from 556,210,000, and from the same place in the other three ranges | d406cc04 | Passed |
| Fuzzing: all 70 targets, for 45 s if an outsider can reach the decoder and otherwise 15 s | a57f58a6 | Passed, with 25 million inputs. Four targets are new. A stranger's datagrams at running agents managed only 565 inputs. |
| 16 random lab schedules from seed 81000, which now draw NAT and faults on traffic relays | 641ff2f8 with that change | Passed |
| 200 random lab schedules with new seeds, 17 at a time on 28 cores | 7ef5d659 | **16 failed.** Fourteen broke P6, all among the first 42 to end, while the host's load reached 559. Two failed the lab's check of its own record. None broke another promise. |
| The README's two commands on two cores, without root | 2c0412cc | Passed, in 45 minutes |

The second reading of changed tests is in [the review](review-of-changed-tests.md).

## Not covered

The record has no DNS, UDP, TUN mode, delay or loss, and no lying server. It never tries to change the rules with one signer alone. The lab has no expiry.
Some small decoders of a node's own files still have no fuzz target of their own, such as the rows of stamps and of a signer's proposals.
