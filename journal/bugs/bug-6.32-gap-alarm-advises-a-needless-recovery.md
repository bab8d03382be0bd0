# 6.32: The gap alarm advised `recover` when no block was lost

**Found by** reading the fix for 2.1, and by the test of the promises, each by a model.

**Showed as** "no node has them; run `meshlock recover`" while a slow survivor was sending the blocks, and for ever on a signer that had been removed.

**Cause.** The alarm went only by 5 s without a new block.

**Fix.** While bytes of those blocks arrive, it says so and advises nothing. A removed signer has no gap alarm.

**Left.** A server cannot see what another is fetching, so the advice says to wait while any server's height rises. `recover` itself does not wait for a sender, or one that drips could bar it for ever.

**Tests.** `TestBlocksThatAreSlowlyArrivingAreToldFromLostOnes`.
