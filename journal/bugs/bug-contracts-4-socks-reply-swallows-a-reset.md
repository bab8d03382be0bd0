# contracts-4: a SOCKS5 upload that was reset during the dial ended like a whole one

**Found by** the report contracts-4.

**Showed as** a server that read part of an upload, or nothing, and then a clean end.

**Cause.** Linux reports a reset once. The proxy's reply took that report, and its error was dropped.

**Fix.** A reply that fails resets the server's connection. Reading found two narrow gaps of the same kind, where a socket was connected but not yet set to end in a reset:
a dial to an exposed service that a revocation cancels, and an accepted connection whose agent is killed. Both sockets now have that setting before they connect. Those two have no test.

**Cost.** None.

**Tests.** `TestASOCKSClientThatIsResetDuringTheDialIsNoEnd`; `connections/socks-reply-swallows-a-reset`.
