# What goes into a block, and when

The aims: seal 5,000 updates a second in a burst, and never make a revocation queue behind them.

All figures are from `BenchmarkBurst` on a shared 32-core VM: 20,000 rotations, each with its own signature, and a
revocation every 100 ms, timed until its receipt. There are few revocations in a run, so "worst" is one sample. With
other work competing on equal terms, the same code gave as little as half the rate.

## A block for each update, or shared blocks

| All submitted at once | Updates a second | Revocation p50 / worst, ms |
|---|---|---|
| A block for each update (commit `175752d`; 1,000 rotations) | 173 | 12 / 18 |
| Up to 256 items in a block, three runs | 6,471, 6,937, 7,352 | 38-49 / 92-113 |
| Up to 512 items, two runs | 8,973, 9,151 | 58-62 / 83-112 |

A seal takes about 6 ms however little it covers, so a block for each update misses the aim 29 times over. I took 512
for its 30% more room, and went back to 256 when the signer's test of a revocation overtaking admissions failed: it
overtook by one block and not two. 256 meets the aim, and revocations come first. Offered 5,000 a second, it kept up,
with revocations at 14 ms and at worst 46.

### With a skewed fleet

The change of `175752d` was applied to `fd5756b`, and both builds ran in the lab: 4,000 machines in 30 depots with disks in memory, on one
32-core host. The rates and skews were those of `steady.json` for 20 s, and of `failover.json` for 24 s with the leader killed and then frozen. Three
rounds, each with every build once. All kept every promise.

| ms | Revocation p50 | p99 | max | Receipt p50 |
|---|---|---|---|---|
| Steady, shared | 54, 52, 69 | 237, 129, 168 | 311, 160, 194 | 15, 14, 19 |
| Steady, one each | 63, 50, 60 | 180, 155, 181 | 266, 211, 219 | 15, 14, 15 |
| Failover, shared | 90, 82, 76 | 281, 386, 240 | 406, 1,722, 291 | 18, 18, 17 |
| Failover, one each | 80, 84, 71 | 292, 282, 259 | 467, 1,721, 1,706 | 16, 17, 16 |

At 3 and 10 updates a second the two cannot be told apart: updates seldom meet, so nearly every block holds one either way. The maxima near 1.7 s
came with both; [root-ranks.md](root-ranks.md) has their likely cause. The burst decides, and shared blocks stay.

## Pacing

At first routine updates waited until 200 ms after the previous block, to spare every machine a seal check. That delay
fell on each join and rotation. The feed now holds routine blocks back from the machines by itself, so the leader's pace
is 25 ms and only spares the signers' disks. That value was chosen by reasoning. A revocation never waits for it.

## The door was the queue

Revocations had priority in the pool from the start, and a simulated test showed them overtaking. On real cores one
still took 2.6 s, and the burst ran at 2,374 a second. The replica checked each signature as its message arrived, so
the queue that mattered was its event loop, in front of the pool. The simulation cannot see this: computing takes it no time.

- Routine updates now wait unchecked, and are verified 64 at a time as one batch. Votes and revocations get in between.
- The leader no longer verifies a machine's signature again when it builds the block. Each signer still does.
- A revocation's block leaves a large backlog for the next one.

Together these gave 5,132 a second and a worst revocation of 92 ms. In the same step the benchmark's revocations moved
to a signer's link, as in real use, from a stranger's, which shares a rate limit with the burst. I did not separate the
effects. The profile then showed each signer verifying every block twice, which the signer has since stopped doing.

## Open: a restart into 40,000 direct machines

One run of `cold-storm.json` with `--direct`, on the shared VM, kept every promise. All machines had recovered in 46 s, no replica
passed 646 MB, and a leader was elected 1 s after the restart. But receipts took 17 s at the median and 29 s at worst. A
replica reached its cap of 18,000 links, and the lead changed once, 30 s after the restart. The likely cause is that
signers could not get a link through the crowd. I did not confirm or fix that.

## Not tried

Building the next block while the last is being sealed. It needs a directory for a state that is not sealed yet, and
the aim was met without it.
