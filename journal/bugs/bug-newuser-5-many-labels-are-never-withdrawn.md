# newuser-5: over 4,096 labels were never all withdrawn

**Found by.** The report newuser-5.

**Showed as.** A withdrawal of 4,200 labels exited with 5 each time, and the last token still admitted. That signer's `token list` showed no live token.

**Cause.** Each label is an update, and all went into a queue of 4,096 at once. Nothing submitted the rest. The list counted unsealed withdrawals against every signer's tokens.

**Fix.** Withdrawals are submitted in parts, each once the last is sealed. A part that finds the queue full is tried again at the next head. The list counts an unsealed withdrawal only for the signer's own tokens.

**Wrong guesses.** None.

**Cost.** A label is still one update, so tens of thousands need a longer `--timeout`. The signer goes on after a timeout.

**Test.** `TestAWithdrawalMayHaveMoreLabelsThanTheQueueHasRoom`, `TestAWithdrawalThatFindsTheQueueFullIsSealedOnceThereIsRoom`, `TestATokenThatOthersServeIsListedAsLiveUntilItsWithdrawalIsSealed`, `tokens/many-labels-are-never-withdrawn`.
