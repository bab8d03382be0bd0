# 10.6: tests that delete `heads` no longer made a machine fetch them

**Found by** reading the fix of [4.26](bug-4.26-damaged-heads-discard-the-shadow.md). No test failed.

**Cause.** Since that fix a machine without `heads` goes on from its shadow. The tests with real processes left the shadow, so none fetched. The agent's own tests of damage have no shadow, so they had the opposite gap.

**Fix.** Each covers both ways.

| Test | How |
|---|---|
| `e2e/promises` | The fault strikes the same machine twice, the second time with its shadow. |
| The five scripts with `lose-heads` | `TestScriptsWithHeadsLostAtAReboot` runs them again without shadows. |
| `TestRunbooks` | One of the two machines loses its shadow. So does the witness of `BenchmarkRecovery`. |
| `record/load`, `blackbox/run` | Every second loss takes the shadow too. The seeds' choices are as they were. |
| `machines/bad-sector-in-heads` | It takes `reboot`. |
| `internal/role/agent` | `TestAMachineWithDamagedHeadsAndAShadowGoesOnAndMendsItsDisk` has the same six damages as the test without one. |
