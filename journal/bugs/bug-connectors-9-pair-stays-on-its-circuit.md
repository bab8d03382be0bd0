# A pair stayed on its circuit after UDP had returned

**Found by.** The reports connectors-9 and review-11.

**Showed as.** After 4 s without UDP, two public machines were relayed for as long as they talked.

**Cause.** The call that moves a pair off its circuit was made once, while UDP was still out.

**Fix.** The end that dialled repeats the call after 4 s, 8 s and then every 15 s, for as long as the circuit lasts.

**Cost.** A pair with an end that has no UDP sends three small requests to relays every 15 s.

**Test.** `TestAPairLeavesItsCircuitWhenUDPReturns`.
