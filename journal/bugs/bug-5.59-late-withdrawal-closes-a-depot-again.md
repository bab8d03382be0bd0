# 5.59 A withdrawal that outlived its command closed a depot again

**Found by** independent testing of depot closures, by a model. 0.7.0 has it too.

**Showed as** a new token that was refused. `token withdraw --depot` had exited with 5 on a paused signer, or had been interrupted on one that was cut off, and had been repeated on another.

**Cause.** The fix of 5.12 let the signer number the closure for as long as it took the command to be waiting. It read the request late, or never learnt that its caller had gone.

**Fix.** The command asks for the next numbers, and then for just those closures. If a confirmed head shows that one is taken, the signer answers with the next, and only a command that is still there asks again.

A deadline would not cover an interrupt, and watching the connection would race with the signer's waking.

**Cost.** One more call on the control socket. The program of 0.7.0 is refused this command on an upgraded signer, and so is the withdrawal that follows its `revoke`. The refusal says to run `token withdraw --depot` with the newer program.

**Left.** Other commands whose first call is the change, such as `proposal discard`, still take effect when a paused signer reads them.

**Tests.** `TestALateWithdrawalClosesNoDepotASecondTime`; `tokens/paused-signer-closes-a-depot-again`, `tokens/interrupted-withdrawal-closes-a-depot-again`.
