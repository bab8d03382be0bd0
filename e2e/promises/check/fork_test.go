package check_test

import (
	"slices"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

// newForked goes on from the guarded story. The guest g is revoked on a branch that only a holds, while b is off.
func newForked() *story {
	s := newGuarded()
	s.log = slices.Clone(s.log)
	s.block(80, nil)
	s.block(85, nil, Update{Hash: "heal", Kind: "heal"})
	s.add("", 70, 70, Event{Kind: Forking, Node: "r"})
	outage("b", 71, 79)(s)
	s.command("", 72, 73, Event{Node: "s", Op: Revoke, Subject: "g"})
	s.status("rival", 74, 0, "a", secondRules+1, 0)
	s.events["rival"].Head = "rival"
	s.add("", 82, 82.1, Event{Kind: Delivered, Node: "b", Subject: "g"})
	s.add("", 90, 90, Event{Kind: Healed, Node: "r"})
	s.add("", 91, 91, Event{Kind: Sent, Node: "g", Subject: "b"})
	for _, node := range []string{"a", "b", "r", "s"} {
		s.status(node+" healed", 91, 0, node, secondRules+2, 0)
		s.events[node+" healed"].Ready = true
	}
	s.add("a hears b", 91, 91.1, Event{Kind: Echoed, Node: "a", Subject: "b"})
	s.add("", 91, 91.1, Event{Kind: Echoed, Node: "b", Subject: "a"})
	s.add("", 95, 96, Event{Kind: Exported, Node: "r", Log: s.log})
	return s
}

var forkSpoilers = []spoiler{
	{"fork made", "there was none", func(s *story) { delete(s.events, "rival") }},
	{"fork forward", "a machine goes back to where the branches part", func(s *story) { s.status("", 83, 0, "a", secondRules, 0) }},
	{"fork healed", "a machine stays on its branch", func(s *story) { s.events["a healed"].Head = "rival" }},
	{"fork healed", "the alarm stays", func(s *story) { s.events["s healed"].Alarms = []string{"branch: machines are elsewhere"} }},
	{"fork keeps out", "the revocation is lost", func(s *story) { s.add("", 92, 92.1, Event{Kind: Echoed, Node: "g", Subject: "b"}) }},
	{"fork keeps out", "it lapses during the heal", delivered("g", 84)},
	{"fork talk", "a machine stays out", func(s *story) { delete(s.events, "a hears b") }},
}
