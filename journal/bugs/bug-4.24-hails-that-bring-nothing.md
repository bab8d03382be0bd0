# 4.24: a cut-off machine's hail did not always bring it a revocation

**Found by** independent testing of the fix for [4.10](bug-4.10-live-peer-brings-no-revocation.md), by a model. 0.7.0 has no hails, and was not run.

**Showed as** a machine that still answered a revoked one after over a minute of traffic with a peer that knew.

| Script in `e2e/outside/machines` | Cause |
|---|---|
| `cut-off-caller-gets-no-revocation` | Only the hailed end pinged, and the other's NAT dropped that. |
| `many-hails-go-unheeded` | A visit that the budget for dials refused was forgotten, so a hub served about seven depots in 30 s. |
| `hail-within-a-depot-is-ignored` | A hail from the same depot was ignored, though the two may be at different sites. |

**Cause.** A hail was fed into the random pings, which may drop anything because another round follows. It is the only sign that these two machines can help each other.

**Fix.** Hails have their own state (`relay/hails.go`), and one rule: both ends ping, wherever they are, and whichever is answered with a different mark dials. A visit waits for its turn and is not dropped while the hails go on.
By reading, the same mistake had three more forms, which went with it: a round of random pings discarded a hail's ping in flight, the ping went to the roster's address of a peer that had moved, and traffic that went one way brought no hail.

**Cost.** While heads are overdue and no replica answers, six datagrams in 30 s for each peer with traffic, where it was four, and now inside a depot too. A hub makes up to 16 visits at once outside its budget for dials.
One depot gets three at once from it, where it could get seven, and a hub that is leaving its own line to a download makes none.

**What failed.** At first a peer with a fresh head and no denials left the dial to the hailer, which may hold one and be unable to dial.

**Not done.** Dialling a peer that does not answer the ping. That would serve where UDP is blocked, but with the replicas down the whole fleet hails, and a hub whose answers are rationed would be dialled by all its peers. [4.29](bug-4.29-hail-needs-datagrams.md) took another way.

**What is left.** A lost hail or ping costs 30 s. A hub that alone can dial serves about five depots a second, or one site a second of a single depot.

**Tests.** `TestAHailEvensOutTwoPeersWhicheverCanDial`, `TestAHailBringsADenialOutToAPeerWhoseHeadIsFresh`, `TestAHailIsReportedAtBothEndsThoughOnlyEchoesComeBack`, and the three scripts. The first script also passed once without the fix, so it does not prove much alone.
