# 6.56 A host with a quiet list of peers says not ready (open)

**Found by** independent testing of the fix of [6.52](bug-6.52-one-packet-hides-a-deaf-firewall.md), by a model.

**Showed as** "not ready" after 47 s on a healthy host, whose listed peer only pinged while another kept calling.

**Cause, by reading.** The self-test goes by the growth of a count that leaves out ICMP. One row of `suspicion_test.go` expects this.

**Not fixed.** Nothing has been tried. Remembering which sources have passed might tell the two apart.

**Test.** `machines/quiet-list-of-peers-says-not-ready` is an expected failure.
