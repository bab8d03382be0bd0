# 4.29: a hail brings no revocation where the agent's UDP port is dropped (open)

**Found by** independent testing of the fix for 4.24, by a model.

**Shows as** a cut-off machine that goes on answering a revoked one, though it has traffic with a peer that knows. WireGuard and TCP pass between the two, and 7411/udp does not.

**Cause.** A hail carries no mark. The two learn that they differ from a ping outside the tunnel, and neither dials without its answer.

**Not tried.** Dialling after an unanswered ping is a few lines. But the whole fleet hails while the replicas are down, and a hub rations its answers, so all its peers would dial it every 30 s.
A mark inside the hail would avoid that, and changes what the tunnel carries.

**Test.** `machines/slow-line-ends-the-visit no-datagrams`, an expected failure.
