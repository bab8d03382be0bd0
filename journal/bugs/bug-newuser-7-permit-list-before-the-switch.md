# newuser-7: before the switch `permit list` hid other signers' permits

**Found by.** The report newuser-7.

**Showed as.** In an upgrade from 0.8.0, `permit list` was empty and exited with 0, though another signer had a permit.

**Cause.** Until the switch each signer knows only its own permits, and the command did not look at the rules' version.

**Fix.** It prints what it has and exits with 5, as `token list` does.

**Wrong guesses.** Refusing in the signer's route would also stop `permit withdraw`, which must work before the switch.

**Cost.** Before the switch, the tokens and permits that a removal's plan or `revoke` lists are still only the local signer's.

**Test.** `TestAListOfPermitsBeforeTheSwitchIsNotCalledWhole`, `upgrades/lists-before-the-switch-hide-other-signers-tokens`.
