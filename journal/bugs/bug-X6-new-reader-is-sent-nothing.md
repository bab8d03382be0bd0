# X6: a machine that a new page had just proved was sent nothing

**Found by** tracing late exchanges in the lab. The fix comes from a2454cdd.

**Cause.** The guard judged the link again by older evidence of the same height, which lacked that page, and withheld the answer. It also hung up on a waiting link after 64 frames, which one burst of denials exceeds.

**Fix.** Evidence of the same height overrules a standing only if it has the machine's page. Up to 512 frames wait, within the same 64 KiB.

**Test.** `TestAReaderThatANewPageProvesStaysOneUntilTheGuardHasSettled`. The larger count has no test.
