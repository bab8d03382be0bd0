# Starting signers hear the machines out

## The problem

A starting signer went on once a machine in each of a few depots had vouched, plus 0.5 s. When a data centre was restored with two machines of its own, those two answered first.
With the other seven at a round trip of 0.45 s, the servers sealed a rival block within 1 s and lost an acknowledged revocation.

The same rule stopped all sealing when five of 12 signers rebooted at night, while `doctor` on the others reported health. The only way out, `recover`, ended every token.

## Whom to wait for

The sample is drawn before anyone answers. Each row is one rule taken out again, with the seeded tests in `role/signer/start_test.go` that then fail.

| Without | What fails |
|---|---|
| 8 s for a silent machine (0.5 s instead) | 12 of 27 mixes of fleet, NAT and delay, and four other tests |
| Asking for a checkpoint in the first flight | 12 of the 27, and every machine whose later head is not whole. A mark and a pull need more round trips. |
| Doubting refusals while they are not a minority | 6 of the 27. A NAT's router may refuse at once, and its machines dial in later. |
| Waiting for an answer under way | one current machine at a round trip of 3.5 s, among 89 old ones |
| Waiting for a machine that sheds dials | the only current machine is in a rush for 10 s or more |
| The replicas' word that an answer is owed | a slow machine that only dials in |
| Time by the age of the head | machines that joined after the snapshot, when all of the old roster is restored too |

Always listening for 8 s would replace the refusals and the age. It was not chosen because every new network and every quick restart would pay it.
As built, a restart at once costs 1.6 to 1.9 s to the first revocation's receipt (0.94 to 0.98 s before), and one after 35 s costs 8.6 s. Denials wait for none of it.

With real processes, the restore ends in one chain at round trips of 0.1, 0.45, 1 and 2 s, behind a firewall that drops or rejects, and with agents of 0.6.0.

## Thin uplinks

11 of 12 signers were killed for 3 s, with 900 machines behind lines of 1 Mbit/s and 100 ms. One run each.

| | Recovery, three depots | P6 broken | Recovery, one depot |
|---|---|---|---|
| 0.6.0 | 2.0 s | 0 | not run |
| All 100 dials at once | 8.8 s | 11 of 136 | 19 s |
| Two at a time into each depot | 2.8 s | 0 | 25 s |
| That, and a poll whenever an answer is missing | 2.8 s | 0 | 4.6 s |

I had kept the poll for when depots are lacking, since whole depots answer it. That was the wrong way round: a report is about 100 bytes, all signers share it, and it
travels on one link, where 11 signers' handshakes each have their own. 1,500 machines in 300 depots recover in 2.5 s. Depots of thousands behind such a line were not measured.

## Ending a wait

| Option | Against |
|---|---|
| A recovery that keeps tokens | It changes a sealed format, and still rebuilds the directory. |
| A new kind of proposal that is never sealed | It needs rules of its own for when it is settled, and leaves no record. |
| A second command | `recover` would stay a way to lose every token for nothing. |
| **A change of authority that changes nothing** | It voids other open changes, as any change does. |

No command could propose such a change before, so it is free to mean this. It reuses the approvals and the fresh word of a recovery.

Other servers learn of a wait by an unsigned word. A replica that forges it only makes `doctor` fail, which it can do anyway by its silence.

## What went wrong

- A refusal from before the depots came on was still taken for an answer, so the first two to come on decided again. Refusals now end when the listening begins again.
- The first test of the replicas' word passed without it, by a margin of milliseconds. Its machine now takes 2 s to answer.
- The black-box run's operator knew a depot that is off by its name, which a recovery loses, and left two networks of two waiting.
- Two older tests restart on a head that the fixture dates in 1970. They keep their limits for a new head, and have 7 s more for the old one.
- `token create` on a network founded seconds before failed while the signer listened. It now waits for a signer that needs nothing but time.
