# 4.24: a cut-off machine's hail does not always bring it a revocation (open)

**Found by** independent testing of the fix for [4.10](bug-4.10-live-peer-brings-no-revocation.md), by a model. 0.7.0 has no hails, and was not run.

**Showed as** a machine that still answered a revoked one after over a minute of traffic with a peer that knew.

| Script in `e2e/outside/machines` | Cause, by reading |
|---|---|
| `cut-off-caller-gets-no-revocation` | The hail's answer is a ping outside the tunnel, which the machine's NAT drops. It pings only its last four peers itself. |
| `many-hails-go-unheeded` | A visit that the budget for dials refuses is forgotten, so a hub serves about seven depots in 30 s. |
| `hail-within-a-depot-is-ignored` | A hail from the same depot is ignored, though the two may be at different sites. |

**Not fixed.** Nothing has been tried. Each script is an expected failure.
