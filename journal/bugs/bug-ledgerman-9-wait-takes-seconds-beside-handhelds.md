# ledgerman-9 `revoke --wait` took 4 s beside awake handhelds

**Found by** testing the round's changes with real processes. 0.10.0 took 0.3 s.

**Cause.** Since a0d58b10 a relay gives awake mobile machines routine blocks in turns of 4 s. A revocation's block is routine once its denial has gone ahead, but the wait's poll asks for that block's height.

**Fix.** A relay sends a polled height out of turn to the mobile machines that lack it: just before the poll, or else with the wave that has it. That is one more frame for each awake machine and poll. Blocks that nobody waits for still go in turns.

**Rejected.** Making each revocation's block urgent would cost the same frame when nobody waits. Having the machine ask would cost a second packet.

**Tests.** `TestAPollBringsAwakeMobileMachinesItsBlockOutOfTurn`, `e2e/outside/relays/wait-takes-seconds-beside-awake-handhelds`.
