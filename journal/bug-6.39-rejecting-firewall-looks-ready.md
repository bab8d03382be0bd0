# 6.39 A host whose firewall rejects the whole mesh said ready (open if it makes no calls)

**Found by** independent testing of hosts, by a model. The fix of [6.33](bug-6.33-allow-list-is-called-damaged.md) brought it back, and 0.7.0 has it too.

**How it showed.** A firewall answered all the mesh's TCP with a reset and dropped the rest. Nothing got through in either direction, yet `status` said ready and `doctor` passed.

**Cause.** A closed port's reset counted as a sign that something had got in. A firewall sends the same reset.

**Fix.** A call that is refused with a reset counts neither way (`kernel/selftest.go`). So the host is not ready once the answer to one of its own calls has been kept out.

**Cost.** On a host with a list of peers, a listed peer's call to a closed port no longer clears the false alarm of [6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md).

**Left.** If the host makes no calls, it has only the warning. Its segments are those of a host with a list, whose listed peer calls a closed port.
Counting a refused call against the host would call that one not ready. A test call from `100.64.0.0` to the host might tell the two apart, and has not been tried.

**Tests.** `TestAFirewallsResetsDoNotHideThatAnswersAreKeptOut`. From outside, `machines/rejecting-firewall-looks-ready`. Both failed before. With `inbound` the script is an expected failure.
