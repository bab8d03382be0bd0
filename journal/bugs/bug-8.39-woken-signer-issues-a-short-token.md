# 8.39: a signer that had just woken issued short or dead tokens

**Found by** independent testing of the fix of [5.45](bug-5.45-fast-issuer-makes-a-lasting-token.md), which brought part of it, by a model.

**Showed as** tokens that were short, refused or already expired, just after a suspend.

**Cause.** The others' clocks are kept as offsets from the signer's uptime, which stands still in a suspend. Judging a token asked them afresh, but issuing one took any earlier reading, and preferred it to the signer's own clock.

**Fix.** A token or a permit is dated as it is judged: by a time that was asked for after the request came. That also ends what 5.45 left, of clocks that were set back together.
A signer that is cut off may still issue a token for no depot. After 3 s without a quorum it goes by what it last heard, but not if its own clock has gained on that since, as in a sleep. The command then exits with 5.

**Cost.** `token create` and `permit create` take one more round trip between signers, and 3 to 4 s on one that is cut off.

**The first fix** refused whenever the clock was over a second ahead, so a signer that was merely 2 s fast issued nothing in an outage. Independent testing of that fix, by a model, found it. The signer now remembers its lead from the last call that a quorum answered.

**Left.** A signer that was paused with its wall clock, and then hears no quorum for 3 s, cannot know. Its token is short by the pause.

**Not taken.** Refusing whenever no quorum answers. Issuing while cut off is documented, and `TestScripts/stale_signer_tokens` relies on it.

**Tests.** `TestASignerThatHasJustWokenDatesATokenRightOrNotAtAll`, `TestASignerThatWasAlwaysALittleFastIssuesWhileItIsCutOff`; `tokens/woken-signer-issues-a-short-token`, `machines/cut-off-signer-two-seconds-fast-issues-nothing`.
