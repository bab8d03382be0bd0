# 8.35: the keep-alive of an idle connection was taken for a hail

**Found by** independent reading of the tunnel, by a model. It was never released.

**Showed as** a hail reported by a machine that was not cut off, in a test of two tunnels. Each cost a ping, and a visit if the marks differed. It could also hide a real hail for 30 s.

**Cause.** Both were pings with the number 0.

**Fix.** A hail has the number 2. It has no cost.

**Test.** `TestTheKeepAliveOfAnOpenConnectionIsNoHail`.
