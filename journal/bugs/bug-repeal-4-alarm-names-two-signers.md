# repeal-4: the branch alarm named two signers at once

**Found by** independent testing of the fix for tally-1, which caused it.

**How it showed.** A lost branch had replaced a signer by one of the same name. The alarm asked for `signer release` of that name, which the command refuses.

**Cause and fix.** The alarm gave only the name. It now gives the key too.

**Test.** `forks/branch-alarm-names-two-signers-at-once`, which failed before.
