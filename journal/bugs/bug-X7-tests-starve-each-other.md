# X7: six tests fail when `go test` runs on a busy host

**Found by** the README's test command, on 14 cores whose disk was shared.

**Showed as** late exchanges in `TestARunWithLossADataCentreAndTrafficRelays` and `TestBehindNATEveryPairConnects`, mostly with machines 57 to 59, and as disk alarms in `e2e/upgrade`.

**Wrong guess:** that a slow disk delays traffic. The first test's scenario kept every promise on 0.9.0 with each sync delayed by 0.4 s, and with every seventh delayed by 3 s. Its slowest exchange took 0.42 s.

**Cause.** Want of processor time. Beside 12 busy loops on two cores, all six runs broke P6 as reported: 4 to 18 times, and 58 to 66 behind NAT. Machines 57 to 59 are the relays, which the scenario freezes and crashes.
`go test` ran these packages beside the simulations, which take every core, and beside each other. The disk alarm is true: it comes when a start's writes take over 2 s.

**Fix.** Package `e2e/turn`. A package with limits in real time has eight cores to itself, or the whole of a smaller host. The simulations run only while no such package does. The cost is a longer `go test` on a large host.

**Left.** Other work on the host can still fail these tests. `e2e/upgrade` was not run on a slowed disk.
