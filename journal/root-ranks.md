# A frozen leader held up some machines for 2.5 s

## The problem

In about half of the small runs of `failover.json`, the slowest revocation took 1.7 s, though a frozen leader is replaced in 0.6 s.

## The cause

The first guess was the election: 600 ms of silence, 500 ms of giving way to a fitter replica, and 600 ms more make 1.7 s. The record said otherwise.
In a run with 2,000 machines the slowest revocation had its receipt after 551 ms, and all machines but four had it in the usual time. Those four
got it, and the next two revocations, at one instant, 2.58 s after the freeze. That is when a root gives up on a silent replica. So the maximum is 2.5 s less the time from the
replica's last word to the next revocation, which is the same in each run of one seed. The runs with 1.7 s were not kept, so that they had this cause is inferred.

All four had joined one depot during the run. A root looked at its rank only every 30 to 60 s, and three changes each left machines on a single replica until then:

| Change | Left on one replica |
|---|---|
| A newcomer gets a reused slot below the first root's | It, and the newcomers that follow it: the old roots do not know of it |
| The first root goes | The depot: the old second root and the new one follow the same replica |
| The second root goes | The depot: the third machine does not know that it is a root |

## Options

- **Give up on a replica sooner.** It costs every root more signs of life, and mends none of the three.
- **Every machine checks its rank at each head.** That reads the roster on the path of a revocation.
- **The first four of a depot check, 250 ms after a wave.** Chosen. They read only as far as their own slots.

Two runs of that scenario afterwards had no such stragglers. Their maxima, 1.5 and 1.3 s, came with no replica frozen, from 2,000 machines sharing one core.

## What is left

A depot of one machine has one root, and waits the 2.5 s. So does one whose three machines after the first root all go within a minute.
