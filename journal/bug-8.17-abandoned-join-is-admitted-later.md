# 8.17: a join that `leave` has abandoned can be admitted later

**Found by** independent testing of the fix for 8.1, by a model.

**Showed as** a machine with no keys that held its name and the token's use. In 0.7.0 `leave` failed on an unfinished join.

**Cause.** The application may be waiting at its issuer when the identity is erased.

**Not fixed.** The command says that this can happen. Keeping the identity until it can leave was thought of, and not tried.

**Test.** `e2e/outside/restores/abandoned-join-is-admitted-later` is an expected failure.
