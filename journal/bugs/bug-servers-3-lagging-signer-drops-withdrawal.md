# A lagging signer seemed to keep a withdrawal that it could not finish

**Found by:** servers-3.

**Showed as:** A withdrawal by label or depot exited with 5 on a signer that was cut off. After its return, tokens from before the command still admitted machines.

**Cause:** The signer keeps a closure up to its own height, and nothing for a label that it does not know. The command did not say so.

**Fix:** The command refuses the part that the signer cannot decide. It says "nothing was withdrawn", or gives the height after which nothing was, and a repeat with a quorum completes it. Tokens that the signer knows of still end at once.

**Wrong guesses:** Deciding after the signer's return was considered. A token issued just before the command and one issued just after give that signer the same blocks, but for the issuer's clock. The first must end and the second must not, so any clock error gives a wrong answer.

**Cost:** The operator must repeat the command.

**Test:** `TestAWithdrawalOnALaggingSignerSaysWhatItLeavesUndone`. The script now accepts that refusal, repeats the command, and checks that a later token survives.
