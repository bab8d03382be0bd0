# Why servers need 66 s with a roster of 400,000

**The problem.** `firm-tenfold`, with a hundredth of its machines running, had its servers ready after 66 s. The target is 10 s. **It is still missed, and nothing was changed.**

## Where the time goes

The lab ran once with 400,000 machines in the roster, 450,000 updates and 1,000 machines running, on four cores of a host whose load was 40 to 190.

| | Seconds |
|---|---|
| The lab installs the stores, by hard links, and all 15 servers open them | 9.6 |
| From each signer's opened store to its first vote | 62 to 63 |
| One signer opens its store alone, two runs | 1.5, 1.4 |
| One replica does, with its directory | 1.7, 1.4 |

I expected the stores to be a large part. An open takes 1.6 to 1.8 s of processor time: a quarter each for reading the credentials and indexing them, and a fifth for checking them against the roster.
A history of 3,000,000 updates adds its former machines to that, and was not timed.

**The rest is `confirm.Longest`, the minute after which signers stop asking machines.** Signers that start together dial every machine that misses the poll, since any one may hold the only later head.
Each dials 4,096 a second at most, so it would need 97 s for the 399,000 that were off. Those dials cost a signer over 11 s of processor time, two fifths of that on the sockets.

So the 66 s is the time of a fleet that is nearly all off. By that rate, the target is missed whenever more than about 20,000 machines are off. A fleet of 400,000 that answers has not been measured on this code.

## Options

| Option | Why not |
|---|---|
| Open the stores faster | It gains under 2 s of 66. |
| Dial faster | Twelve signers would need about 250 processor-seconds in all, by the cost above. A host that is really off refuses nothing, and holds its socket for 5 s. At 20,480 sockets, that is the present rate. |
| Count a refused dial as cheap at once ([the patch](trials/canvass-paced-by-refusals.patch)) | It gave 38 s, only where absent machines refuse, as they do in the lab. It harms thin lines: see below. |
| Dial a sample, or stop sooner | A hijacked coordinator could then hide a later head more easily. That is a change of the design's safety, and no tuning. See [signers that restart](signers-that-restart.md#not-taken). |

One signer's revocation is enforced during the wait. Only sealing waits.

## Why the patch failed its tests

It had been taken back with the guess that it only shifted the simulation's random draws. That guess was wrong.
`TestABusyDepotGetsItsHeadsAfterABacklogAndABurst` ran with `-sweep` at 64a211e3 and its parent. The figure is the longest call after the flood, and the limit is 5 s.

| | Seeds | Median | Range |
|---|---|---|---|
| Without the patch | 24 | 1.2 s | 1.0 to 2.3 s |
| With it | 24 | 3.5 s | 1.3 to 5.7 s |
| With it, and that commit's other change | 6 | 3.7 s | 2.0 to 5.4 s |
| The same, less the rest for a depot whose handshakes queue | 6 | 4.4 s | 2.9 to 5.4 s |
| The same, less counting a refusal at once | 6 | 1.2 s | 1.2 to 1.4 s |

So the harm comes from the part that brings the gain. My reading is that refusals come back sooner than handshakes, so a depot with absent machines looks empty, and gets more handshakes than its line carries.
The other two tests were not swept.
