# The README's tests in ten minutes

**Problem.** The README's test command took 57 minutes on two cores. `-short`, which then ran a fifth of the seeds, still took over 40.

From an empty cache, compiling, vetting and linking alone take 5 minutes on two cores of a busy host. That leaves the tests about three.

| Option | Why not, or what it gives |
|---|---|
| Fewer seeds | Most of the time is in tests with one large world, or in real time. The signer's package took over 11 minutes on a fifth of its seeds. |
| Skip each slow test | Over 200 simulated tests take more than 2 s. Those under 2 s add up to 5 minutes, and each new slow test would get in. |
| Stop at a time limit | Which tests run would depend on the host. |
| **A slow package names its sample** | Taken: 6 min 38 s from an empty cache. A new test in such a package cannot lengthen the run. |

`e2e/short` sets the testing package's own `-run` or `-skip` from a `TestMain`, and fails on a name that no longer exists. It replaces the skips in single tests.
The samples leave out floods and tests of speed, since CI runs the sample as well as everything, and each further run against the clock may fail by chance.

**Left.** Packages without a sample run whole, so they can still grow. Nothing times the command on two cores automatically.
