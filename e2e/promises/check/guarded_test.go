package check_test

import (
	"fmt"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

// The tags of the guarded story, by number.
const red, blue = 0, 1

// newGuardedStory has a call port 8 of b. The rules allow that at heights 1 and 2. At height 3 a loses
// its tag, at 5 other rules allow the call again, and at 7 they allow it only within one depot.
// The idle machine i1 is scrapped and expires at height 8, while i2 is only off for a while.
func newGuardedStory() *story {
	s := &story{events: map[string]*Event{}}
	authority := &Authority{Trusted: "five", Signers: []string{"s", "s2"}}
	setRules := func(at float64, rule Rule) {
		s.block(authority, Update{Hash: rule.Name, Kind: "authority-change"})
		s.log[len(s.log)-1].Settings = &Settings{Access: rule.Name, Tags: []string{red: "red", blue: "blue"}, Expires: true}
		s.add(rule.Name, at, at, Event{Kind: Call, Node: "s", Op: SetRules, Subject: rule.Name, Rules: []Rule{rule}})
	}
	var generation uint32
	show := func(at float64) {
		for node, generation := range map[string]uint32{"a": generation, "b": 0} {
			name := fmt.Sprint(node, " shows ", len(s.log)-1)
			s.status(name, at, 0, node, uint64(len(s.log)-1), generation)
			s.events[name].Trusted = "five"
		}
	}
	rotate := func(at float64) {
		generation++
		key := fmt.Sprint("a", generation)
		s.block(nil, Update{Hash: key, Kind: "rotate", Effects: []Effect{{Machine: "a", Generation: generation, NodeKey: key}}})
		s.command("", at, at+0.5, Event{Node: "a", Op: Rotate, Subject: "a", Generation: generation, NodeKey: key})
	}

	setRules(0, Rule{Name: "first", From: []string{"red"}, To: []string{"blue"}, Allow: []string{"tcp:8"}})
	s.block(nil, Update{Hash: "admit", Kind: "admit", Taggings: []Tagging{{Slot: 1, Tags: []uint16{red}}, {Slot: 2, Tags: []uint16{blue}}}, Effects: []Effect{
		{Machine: "a", Slot: 1, NodeKey: "a0", Depot: "leeds"}, {Machine: "b", Slot: 2, NodeKey: "b0", Depot: "york"}, {Machine: "i1", Slot: 3}, {Machine: "i2", Slot: 4},
	}})
	s.command("", 0, 1, Event{Node: "a", Op: Join, Subject: "a", Height: 1, NodeKey: "a0"})
	show(2)
	s.add("line", 4, 4.1, Event{Kind: Passed, Node: "b", Subject: "a", Port: 8})
	s.add("whole call", 3, 6, Event{Kind: Ended, Node: "a", Subject: "b", Port: 8, State: Closed})
	s.add("call back", 3, 4, Event{Kind: Ended, Node: "b", Subject: "a", Port: 8, State: Unopened})
	s.add("why yes", 5, 6, Event{Kind: Answer, Node: "s", Op: Why, Subject: "a", Reason: "b", Port: 8, State: Allowed})
	rotate(10)
	s.block(nil, Update{Hash: "retag", Kind: "retag", Taggings: []Tagging{{Slot: 1, Tags: []uint16{blue}}}})
	s.command("tag", 11, 12, Event{Node: "s", Op: Tag, Subject: "a", Tags: []string{"blue"}, Height: 3, Head: "h3", Update: "retag"})
	s.events["tag call"].Tags = []string{"blue"}
	show(13)
	s.add("cut call", 3.5, 13.5, Event{Kind: Ended, Node: "a", Subject: "b", Port: 8, State: Reset})
	s.add("why no", 14, 15, Event{Kind: Answer, Node: "s", Op: Why, Subject: "a", Reason: "b", Port: 8, State: Forbidden})
	rotate(30)
	setRules(31, Rule{Name: "second", From: []string{"*"}, FromDepots: []string{"leeds"}, To: []string{"blue"}, Allow: []string{"tcp:8"}})
	show(33)
	s.add("", 34, 34.1, Event{Kind: Pushed, Node: "a", Subject: "b", Port: 8})
	rotate(40)
	setRules(41, Rule{Name: "third", From: []string{"*"}, To: []string{"*"}, SameDepot: true, Allow: []string{"tcp:8"}})
	show(43)

	s.add("scrap", 10, 10, Event{Kind: Down, Node: "i1", Op: Scrap})
	s.add("", 5, 5, Event{Kind: Down, Node: "i2", Op: Dark})
	s.add("", 65, 65, Event{Kind: Up, Node: "i2"})
	s.block(nil, Update{Hash: "expiry", Kind: "revoke", Expiry: true, Effects: []Effect{{Machine: "i1"}}})
	show(60)
	for at := 4.0; at < 100; at += 3 {
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "a", Subject: "b"})
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "b", Subject: "a"})
	}
	s.add("", 101, 102, Event{Kind: Exported, Node: "r", Log: s.log})
	return s
}

// guarded spoils the guarded story in place of the usual one.
func guarded(spoil func(*story)) func(*story) {
	return func(s *story) {
		*s = *newGuardedStory()
		spoil(s)
	}
}

// line adds one that arrives at a node from a peer.
func line(kind Kind, at float64, node, peer string, port int) func(*story) {
	return func(s *story) { s.add("extra", at, at+0.1, Event{Kind: kind, Node: node, Subject: peer, Port: port}) }
}

func withState(name, state string) func(*story) {
	return func(s *story) { s.events[name].State = state }
}

func expire(name string) func(*story) {
	return func(s *story) { s.log[8].Updates[0].Effects = []Effect{{Machine: "i1"}, {Machine: name}} }
}

var guardedSpoilers = []spoiler{
	{"P7 filter", "another port is open", guarded(line(Passed, 4, "b", "a", 9))},
	{"P7 filter", "a rule works backwards", guarded(line(Passed, 4, "a", "b", 8))},
	{"P7 filter", "a tag that was taken off counts", guarded(line(Passed, 14, "b", "a", 8))},
	{"P7 filter", "the callee writes on", guarded(line(Pushed, 14, "a", "b", 8))},
	{"P7 filter", "only the caller enforces", guarded(func(s *story) { line(Passed, 14, "b", "a", 8)(s); delete(s.events, "a shows 3") })},
	{"P7 filter", "only the callee enforces", guarded(func(s *story) { line(Passed, 14, "b", "a", 8)(s); delete(s.events, "b shows 3") })},
	{"P7 filter", "rules count before they are sealed", guarded(line(Passed, 29, "b", "a", 8))},
	{"P7 filter", "the caller's depot is ignored", guarded(line(Passed, 34, "a", "b", 8))},
	{"P7 filter", "a rule for one depot joins two", guarded(line(Passed, 44, "b", "a", 8))},
	{"P7 closed", "a forbidden dial opens", guarded(withState("call back", Reset))},
	{"P7 open", "an allowed call carries nothing", guarded(without("line"))},
	{"P7 resets", "a forbidden connection hangs on", guarded(func(s *story) { s.events["cut call"].At = second(19) })},
	{"P7 undisturbed", "an allowed connection is reset", guarded(withState("whole call", Reset))},
	{"P7 kept", "rules come from nobody", guarded(without("third"))},
	{"P7 kept", "tags come from nobody", guarded(without("tag call"))},
	{"P7 kept", "a change of tags is lost", guarded(func(s *story) { s.log[3].Updates[0].Taggings = nil })},
	{"why true", "it goes by old tags", guarded(withState("why no", Allowed))},
	{"why true", "it overlooks a rule", guarded(withState("why yes", Forbidden))},
	{"expiry true", "a machine that runs expires", guarded(expire("b"))},
	{"expiry true", "a machine expires early", guarded(func(s *story) { s.add("scrap", 50, 50, *s.events["scrap"]) })},
	{"expiry spares", "a dark depot's machine expires", guarded(expire("i2"))},
	{"expiry due", "a scrapped machine stays in", guarded(func(s *story) { s.log[8].Updates = nil })},
	{"API effects", "one signer has a machine expire", guarded(func(s *story) { s.log[8].Updates[0].Expiry = false })},
	{"API effects", "a machine expires with expiry off", guarded(func(s *story) { s.log[7].Settings.Expires = false })},
}
