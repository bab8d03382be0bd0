package check_test

import (
	"fmt"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

// The heights of the guarded story's log.
const (
	firstRules = iota + 1
	founded
	retagged
	renamed
	secondRules
)

var blueStaff, staff = []string{"blue", Staff}, []string{Staff}

// newGuarded has the residents a and b, and the guest g. Blue may call port 8 until the second rules. At 10 s a becomes blue,
// at 20 s g is renamed to x, and at 30 s come the second rules.
func newGuarded() *story {
	s := &story{events: map[string]*Event{}}
	s.sealGuarded()
	for at := 3.0; at <= 60; at += 2 {
		var height uint64
		for height < secondRules && s.log[height+1].Time < second(at) {
			height++
		}
		for _, node := range []string{"a", "b", "r", "s"} {
			name := fmt.Sprint(node, " at ", at)
			s.status(name, at, 0, node, height, 0)
			s.events[name].Member, s.events[name].Labels = node < "r", Labels{Name: node, Tags: staff}
			if node == "a" && height >= retagged {
				s.events[name].Labels.Tags = blueStaff
			}
		}
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "a", Subject: "b"})
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "b", Subject: "a"})
	}
	s.call("refused", 5, 5.1, 8, Unopened)
	s.call("spared", 12, 22, 8, Closed)
	s.add("line", 12.1, 12.2, Event{Kind: Passed, Node: "b", Subject: "a", Port: 8})
	s.call("cut", 28, 30.2, 8, Reset)
	s.command("why", 15, 16, Event{Node: "r", Op: MayCall, Subject: "a", Callee: "b", Port: 8})
	s.command("show", 15, 16, Event{Node: "r", Op: Show, Subject: "a", State: "trusted", NodeKey: "a0", Labels: Labels{Name: "a", Tags: blueStaff}})
	s.command("list", 25, 26, Event{Node: "r", Op: List, Names: []string{"a", "b", "x"}})
	s.add("new name", 24, 24.1, Event{Kind: Resolved, Node: "a", Subject: "x", MeshIP: "g"})
	s.add("old name", 24, 24.1, Event{Kind: Resolved, Node: "a", Subject: "g", State: NoSuchName})
	outage("r", 40, 50)(s)
	s.add("alone", 45, 45.1, Event{Kind: Resolved, Node: "a", Subject: "b", MeshIP: "b"})
	s.add("export", 61, 62, Event{Kind: Exported, Node: "r", Log: s.log})
	return s
}

func (s *story) call(name string, began, at float64, port int, end string) {
	s.add(name, began, at, Event{Kind: Ended, Node: "a", Subject: "b", Port: port, State: end})
}

func (s *story) sealGuarded() {
	authority := &Authority{Trusted: "two", Signers: []string{"s", "s2"}, Budget: 4}
	setRules := func(at float64, version string, rules ...Rule) {
		file := &Rules{Mode: "enforce", Tags: map[string][]string{Staff: {"s", "s2"}, "blue": {"s"}}, Rules: rules}
		s.add(version, at-0.5, at-0.5, Event{Kind: Call, Node: "s", Op: SetRules, Subject: version, Rules: file})
		s.block(at, authority, Update{Hash: version, Kind: "authority-change"})
		s.log[len(s.log)-1].Access = &Access{Version: version, Tags: blueStaff}
	}
	amend := func(name string, at float64, wish Labels, effect Effect) {
		height := uint64(len(s.log))
		s.command(name, at-0.1, at+0.1, Event{Node: "s", Op: Amend, Subject: effect.Machine, Height: height, Labels: wish})
		s.events[name+" call"].Labels = wish
		s.block(at, nil, Update{Hash: name, Kind: Amend, Alone: true, Ticket: &height, Effects: []Effect{effect}})
	}
	s.block(0, authority)
	setRules(1, "version0", Rule{From: []string{"blue"}, To: []string{"*"}, Allow: []string{"tcp:8"}})
	var founders []Effect
	for _, name := range []string{"a", "b", "g"} {
		founders = append(founders, Effect{Machine: name, NodeKey: name + "0", Depot: "york", Tags: []uint16{1}})
	}
	s.block(2, nil, Update{Hash: "u2", Kind: "admit", Effects: founders})
	amend("retag", 10, Labels{Tags: blueStaff}, Effect{Machine: "a", Tags: []uint16{0, 1}})
	amend("rename", 20, Labels{Name: "x"}, Effect{Machine: "g", Name: "x", Tags: []uint16{1}})
	setRules(30, "version1")
}

func passes(kind Kind, from, to string, at float64, port int) func(*story) {
	return func(s *story) { s.add("", at, at+0.1, Event{Kind: kind, Node: to, Subject: from, Port: port}) }
}

func (s *story) firstRule() *Rule { return &s.events["version0"].Rules.Rules[0] }

var guardedSpoilers = []spoiler{
	{"P7 filter", "a line comes before its tag", passes(Passed, "a", "b", 5, 8)},
	{"P7 filter", "one comes to another port", passes(Passed, "a", "b", 15, 9)},
	{"P7 filter", "the callee calls back", passes(Passed, "b", "a", 15, 8)},
	{"P7 filter", "the callee goes on writing", passes(Pushed, "b", "a", 32, 8)},
	{"P7 filter", "only one end has the new rules", func(s *story) {
		s.status("b at 31", 31, 0, "b", renamed, 0)
		passes(Passed, "a", "b", 32, 8)(s)
	}},
	{"P7 filter", "a rule's depot is ignored", func(s *story) { s.firstRule().ToDepots = []string{"hull"} }},
	{"P7 filter", "one of two tags is enough", func(s *story) { s.firstRule().To = []string{"blue+staff"} }},
	{"P7 filter", "a test's denial is ignored", func(s *story) {
		s.events["version0"].Rules.Tests = []Test{{From: "blue", To: Staff, Deny: []string{"tcp:8"}}}
	}},
	{"P7 closed", "a forbidden call opens", func(s *story) { s.events["refused"].State = Closed }},
	{"P7 open", "an allowed one carries nothing", func(s *story) { delete(s.events, "line") }},
	{"P7 open", "rules that only report block", func(s *story) { s.events["version0"].Rules.Mode = "report" }},
	{"A1 asked", "a machine chooses its tags", func(s *story) { s.update(founded).Effects[1].Tags = []uint16{0, 1} }},
	{"A1 asked", "a rename takes the tags", func(s *story) { s.update(renamed).Effects[0].Tags = nil }},
	{"A1 asked", "a retag moves its machine", func(s *story) { s.update(retagged).Effects[0].Depot = "hull" }},
	{"A1 asked", "nobody wrote the rules", func(s *story) { delete(s.events, "version1") }},
	{"A1 asked", "the network opens again", func(s *story) { s.log[secondRules].Access.Version = "" }},
	{"A1 shown", "a machine keeps its old tags", func(s *story) { s.events["a at 15"].Labels.Tags = staff }},
	{"A1 shown", "a server gives old tags", func(s *story) { s.events["show"].Labels.Tags = staff }},
	{"A2 grants", "a signer gives another's tag", func(s *story) { s.update(retagged).Signer = 1 }},
	{"A2 kept", "a rename is lost", func(s *story) { s.update(renamed).Effects = nil }},
	{"A2 kept", "the answer names an earlier head", func(s *story) { s.events["retag"].Height = founded }},
	{"A3 reset", "a forbidden connection stands", func(s *story) { s.call("cut", 28, 38, 8, Closed) }},
	{"A3 spared", "a rename resets another's connection", func(s *story) { s.events["spared"].State = Reset }},
	{"A5 names", "an old name stays", func(s *story) { s.events["old name"].State, s.events["old name"].MeshIP = "", "g" }},
	{"A5 names", "a new one is denied", func(s *story) { s.events["new name"].State = NoSuchName }},
	{"A5 names", "a name has another's address", func(s *story) { s.events["new name"].MeshIP = "b" }},
	{"A5 answered", "a name needs a replica", func(s *story) { s.events["alone"].State = TryAgain }},
	{"why --port", "it goes by old tags", func(s *story) { s.events["why"].Exit = Refused }},
	{"why --port", "it allows another port", func(s *story) { s.events["why"].Port = 9 }},
	{"lists", "a machine has its old name", func(s *story) { s.events["list"].Names[2] = "g" }},
	{"tickets", "two amendments share one", func(s *story) { s.update(renamed).Ticket = s.update(retagged).Ticket }},
	{"exit codes", "a free name is refused", func(s *story) {
		s.command("", 15, 16, Event{Node: "s", Op: Amend, Subject: "g", Labels: Labels{Name: "x"}, Exit: Refused})
	}},
}
