# `relay remove` left an `unknown` relay in place

**Found by:** tools-2.

**Showed as:** The command said that the change was so already. `revoke` also named signers that could revoke such a relay alone.

**Cause:** Both compared the stand-in's identity with the real one, which the settings hold.

**Fix:** `control.Relay.Is` compares admissions, as the rules of the log do.

**Wrong guesses:** None.

**Cost:** A relay has two more fields in JSON.

**Test:** `TestARelayIsRecognisedWhileItIsUnknown`.
