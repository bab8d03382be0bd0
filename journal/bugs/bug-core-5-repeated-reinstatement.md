# core-5 A machine whose reinstatement was repeated after a restore never came back

**Found by** the report `core`, on real processes.

**How it showed.** The servers called the machine reinstated, and it went on saying that it was revoked.

**Cause.** It refused any offered admission that was no higher than its own. Its own was from the lost branch, which had been higher.

**Fix.** It refuses only its own last admission. A verified head must still bear the offer out.

**Tests.** `TestAMachineReturnsByAReinstatementThatIsRepeatedAfterARestore`. From outside: `machine-reinstated-after-a-restore-stays-out`.
