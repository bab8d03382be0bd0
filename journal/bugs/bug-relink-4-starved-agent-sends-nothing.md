# relink-4: an agent that runs for under 0.25 s between freezes sends hardly any packets (open)

**Found by** the report relink.

**Showed as** silences of about 6 s, from an agent that ran for 0.2 s in each second.

**Cause.** [The hold after a freeze](bug-tally-8-paused-machine-sends-to-revoked-peer.md) outlasts each run, so every datagram in or out waits for the next run.
The peer has no answer for 1.5 s and makes a new contact, which resets the session. Each step of that contact and of its handshake then costs another freeze.

**Tried, and undone.**

- Each packet waited out only one hold, counted in time for which the process ran, and all that had waited left together. Six runs of six failed, with silences of 4.9 to 11 s. A round trip still took longer than the peer waits.
- A hold of 0.1 s passed three runs of three and lost nothing. But it only moves the limit, and it leaves a slow agent less time to read a revocation, which is the worse fault.

**Left to try.** The hold should end when the agent has handled all that was in its sockets at the thaw. A revocation can come by datagram or on any link, and the host cannot yet tell
an idle reader from one that has read and is waiting for a processor. A test of the sockets alone would release packets too early on just the hosts that are starved.

**Test.** `calls/starved-agent-sends-nothing`, an expected failure.
