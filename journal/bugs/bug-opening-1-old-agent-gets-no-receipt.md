# opening-1: `rotate` and `leave` on an agent of 0.8.0 exited with 5 although they were sealed

**Found by.** Testing of upgraded networks, on real processes.

**Showed as.** After any signer had restarted, an old agent's next `rotate` or `leave` waited out its timeout.

**Cause.** A receipt's proof is the block. That block had the signers' starts in its annex, and 0.8.0 cannot decode an annex, or an update that needs version 3.

**Fix.** While such agents are supported, a replica follows a rotation's receipt with `Saved`, which 0.8.0 accepts once its head shows the new key.

**Wrong guesses.** The hijack runbook was blamed, but it only restarts the signers. `Saved` does nothing for `leave`, where 0.8.0 ignores it. A refusal would end that wait, but an agent that has yet to see itself gone would report a failure.

**Cost.** Until `--end-old-agents`, a rotation gets one more small message.

**Left.** `leave`. A leader that kept departures out of such blocks (f8aaa05f) mended that, and was undone: it held other updates back, for an old program's exit code, which no upgrade needs.

**Tests.** `TestAnOldAgentHearsThatItsRotationIsSavedInABlockThatItCannotRead` and `opening/old-agent-gets-no-receipt`, whose `leave` form is an expected failure.
