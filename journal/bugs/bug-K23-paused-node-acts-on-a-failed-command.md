# K23: a paused node acted on a command that had given up

**Found by.** The project's own list of known issues.

**Showed as.** A node that was paused between the two calls of `disable` or `proposal discard` carried the request out when it woke, however much later.

**Cause.** The request waited in the socket. The HTTP server notices a hang-up only after it has handed the request on.

**Fix.** For those two requests the node asks the kernel whether the caller has hung up, in the same turn in which it would act.

**Wrong guesses.** None. A deadline in the request would depend on a clock, and miss a command that was interrupted.

**Cost.** None. A pause within that one turn cannot be told from a late answer, so the command still says that the node may act.

**Test.** `TestANodeThatIsPausedBetweenTwoCallsDoesNotActOnACommandThatFailed`, which was an expected failure.
