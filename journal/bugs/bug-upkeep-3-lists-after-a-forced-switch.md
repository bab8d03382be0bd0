# upkeep-3: after a forced switch, `token list` lacked an old signer's tokens and exited with 0

**Found by.** The report upkeep-3.

**Showed as.** A signer of 0.8.0 was off while `policy set --rules 3` was approved. Its live token was in no list, and nothing said so.

**Cause.** The command took version 3 of the rules to mean that every signer had logged its tokens.

**Open.** A fix (b998ec15) had the lists exit with 5 while a signer from before the switch was unheard, and had its start in no block since. It was undone.
A cold signer leaves no such trace, nor does one that goes off just after an ordinary switch, so whole lists failed for as long as those were away (behind-1 and behind-2).

**Two runs that no node can tell apart.** In one, a signer of 0.8.0 issues a token that nobody uses, and is then off. In the other it issues none. That release wrote tokens only to the issuer's disk, so every other node has the same bytes in both.
So it is a limit. Since 0.10.0 the list names the signers that it has not heard, in a network that began without records. The token does not work while its issuer is off.

**Wrong guesses.** What the local signer has heard is not enough either. It forgets that at a restart.

**Tests.** `upgrades/answers-leave-out-old-tokens` is an expected failure. `monitoring/cold-signer-fails-every-list` and `upgrades/quiet-switch-fails-a-whole-list` guard against the undone fix.
