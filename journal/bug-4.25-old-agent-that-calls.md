# 4.25: an agent of 0.7.0 gets no denial from a peer that it calls (open)

**Found by** independent testing of the fix for [4.12](bug-4.12-old-agent-gets-only-names.md), by a model. Two agents of 0.7.0 fail too, which is 4.2.

**Showed as** no denial on the caller after 40 s, with three or seven open.

**Cause.** Not traced. It probably hangs up before the 2 s of silence after which the denials are sent unasked.

**Not fixed.** Nothing has been tried. `machines/old-agent-that-calls-gets-no-denials` is an expected failure.
