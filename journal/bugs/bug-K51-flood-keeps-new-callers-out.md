# A flood kept new callers out of the API

**Found by:** The project's records, as K51.

**Showed as:** Twenty addresses that showed no permit kept out every caller that had shown none since the signer started.

**Cause:** All strangers drew on one allowance, and whoever tried most often got it.

**Fix:** An address must leave as much of that allowance as it has lately tried to take. An address that has been quiet therefore finds room. A flood from thousands of addresses that each try seldom still looks like new callers.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAFloodFromManyAddressesLeavesRoomForANewCaller`.
