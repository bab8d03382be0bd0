# A caller with an old roster waited 1.5 s for nothing

**Found by** tracing the late calls of `rush-small` at a fifth of its size (K32).

**How it showed.** A machine that started 6,000 updates behind sent three Calls, all of which arrived, and dialled only after 1.5 s.

**Cause.** A Call is sealed for the callee's fingerprint. A callee remembers one earlier fingerprint, and only until it restarts. It ignored any other Call, which looks the same to the caller as a lost one.

**Fix.** In a network without relays or agents of 0.8.0, the callee answers such a Call as a busy machine answers any. The caller cannot read that Decline, which shows that the two disagree on the fingerprint, and dials at once.
That takes one round trip, where 0.9.0 waited 0.4 s.

**Cost.** A stranger now always gets "busy" there. Someone on the path can forge that Decline, and so make a caller use a link, as dropping the Call always could.

**Test.** `TestACallForAForgottenFingerprintTurnsToALinkInOneRoundTrip`.
