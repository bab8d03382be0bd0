# Slow calls turned to links, with no way back

**Who found it:** the review of the design of 0.10.0 (loop L6), and the late calls of `depots-reconnect`.

**How it showed:** a fleet that was short of processor time dialled up to six links for each late call, and so became later still.

**Cause:** one relay's refusal, two late Confirms or an end that was behind set `Call.referred`. That stopped the Call for good, and began dials on every path.

**Fix:** a Call goes on until it is met, and a link is opened only for a refusal by either end, for an end whose depot is fetching nothing, or directly as a last resort. See [one owner of a call](../one-owner-of-a-call.md).

**Tests:** `TestNoWordOfTheCalleesIsFinal`, `TestAnEndThatIsBehindOpensNoLinkWhileItsDepotGrantsNoPermit`, `TestCallsToADepotThatIsOffDialNoRelayAndThinOut`, `TestConfirmsThatGetNoReplyOpenNoCircuitAndThinOut`, `TestALinkLetsNobodyInWhileRelaysAnswer`.
