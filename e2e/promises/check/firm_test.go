package check_test

import (
	"fmt"
	"testing"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

func (s *story) request(name string, began, at float64, e Event, response Response) {
	e.Node, e.HTTP = "s", &response
	if response.Status != 200 {
		e.Exit = response.Status
	}
	s.command(name, began, at, e)
}

// callTheAPI has the permit mdm fetch a token and revoke g. The permit york may only read that depot, which is b's.
func (s *story) callTheAPI() {
	for _, block := range s.log[1:4] {
		for i := range block.Updates[0].Effects {
			admitted := &block.Updates[0].Effects[i]
			admitted.Identity, admitted.Depot = "id-"+admitted.Machine, "leeds"
		}
	}
	s.log[2].Updates[0].Effects[0].Depot = "york"
	s.log[6].Updates = append(s.log[6].Updates,
		Update{Hash: "note", Kind: "note", Permit: "k1", Reason: "mdm", Noted: []string{"id-g"}}, Update{Hash: "batch", Kind: "issue-tokens", Permit: "k1", Tokens: []string{"t1"}})

	s.command("", 2, 3, Event{Node: "s", Op: Permit, Subject: "mdm", Grant: &Grant{Key: "k1", Scopes: []string{"tokens", "read", "revoke"}, Tokens: 1, Revocations: 1}})
	s.command("", 2, 3, Event{Node: "s", Op: Permit, Subject: "york", Grant: &Grant{Key: "k2", Scopes: []string{"read"}, Depots: []string{"york"}}})
	s.events["revoke"].HTTP = &Response{Permit: "mdm", Status: 200}
	s.request("progress", 9, 9.5, Event{Op: Progress, Subject: "g", State: "revoked"}, Response{Permit: "mdm", Status: 200, Polled: true})
	s.request("", 11, 12, Event{Op: Fetch, Subject: "order1"}, Response{Permit: "mdm", Status: 200, Token: "t1"})
	s.request("retry", 13, 14, Event{Op: Fetch, Subject: "order1"}, Response{Permit: "mdm", Status: 200, Token: "t1"})
	s.request("", 15, 16, Event{Op: Fetch, Subject: "order2"}, Response{Permit: "mdm", Status: 403})
	s.request("list", 15, 16, Event{Op: List}, Response{Permit: "mdm", Status: 200, Machines: []string{"a", "b", "g2"}})
	s.request("list of york", 15, 16, Event{Op: List}, Response{Permit: "york", Status: 200, Machines: []string{"b"}, Depots: []string{"york"}})
	s.request("no scope", 15, 16, Event{Op: Fetch, Subject: "order1"}, Response{Permit: "york", Status: 403})
	s.request("other depot", 15, 16, Event{Op: Progress, Subject: "a"}, Response{Permit: "york", Status: 404})
	s.command("", 17, 18, Event{Node: "s", Op: EndPermit, Subject: "york"})
	s.request("withdrawn", 19, 20, Event{Op: List}, Response{Permit: "york", Status: 401})

	s.request("stream", 26, 27, Event{Op: Follow, Subject: "f", Filter: &Filter{Kinds: []string{"revoke", "note", "leave"}}}, Response{Permit: "mdm", Status: 200})
	s.add("revoke event", 26.1, 26.1, Event{Kind: Streamed, Node: "f", Op: "revoke", Subject: "g", Height: 5})
	s.add("note event", 26.2, 26.2, Event{Kind: Streamed, Node: "f", Op: "note", Subject: "g", Height: 6, Index: 1})
	s.add("leave event", 26.3, 26.3, Event{Kind: Streamed, Node: "f", Op: "leave", Subject: "g4", Height: 8})
}

// spreadOut puts the machines behind NATs, with the relay h. The servers are upgraded, restarted, and taken back to images.
func (s *story) spreadOut() {
	for node, kind := range map[string]string{"a": EasyNAT, "b": RandomNAT, "h": Public} {
		s.add("", 0, 0, Event{Kind: Placed, Node: node, Depot: fmt.Sprint("site of ", node), State: kind})
	}
	s.command("relayed", 4, 5, Event{Node: "a", Op: Ping, Subject: "b", State: Relayed, Reason: "h"})
	s.command("direct", 4, 5, Event{Node: "a", Op: Ping, Subject: "h", State: Direct})
	s.add("", 87, 87, Event{Kind: Repeated, Node: "internet"})

	s.add("upgrade", 15, 15, Event{Kind: Upgraded, Node: "s"})
	s.log[7].Authority.Rules = 3
	s.add("", 18, 18, Event{Kind: Down, Node: "s2", Op: Together})
	s.add("", 18.5, 18.5, Event{Kind: Up, Node: "s2"})
	s.add("", 90, 90, Event{Kind: Down, Node: "r", Op: Forget})
	s.add("", 91, 91, Event{Kind: Up, Node: "r"})
	s.add("", 80, 92, Event{Kind: Imaged, Node: "a"})
}

func TestAnAnswerMayNameOnlyThePermitsOwnDepotByItsHash(t *testing.T) {
	for depot, passes := range map[string]bool{"unknown-2b5300": true, "unknown-eb7d5f": false} { // depot1 and depot0
		s := newStory()
		s.command("", 2, 3, Event{Node: "s", Op: Permit, Subject: "one", Grant: &Grant{Key: "k3", Scopes: []string{"read"}, Depots: []string{"depot1"}}})
		s.request("", 15, 16, Event{Op: List}, Response{Permit: "one", Status: 200, Depots: []string{depot}})
		if err := s.check(t).Err(); (err == nil) != passes {
			t.Errorf("a permit for depot1 was told of %s: %v", depot, err)
		}
	}
}

func withStatus(name string, status int) func(*story) {
	return func(s *story) { s.events[name].HTTP.Status = status }
}

func without(name string) func(*story) { return func(s *story) { delete(s.events, name) } }

func listing(names ...string) func(*story) {
	return func(s *story) { s.events["list"].HTTP.Machines = names }
}

var firmSpoilers = []spoiler{
	{"API scopes", "a permit acts beyond its scopes", withStatus("no scope", 200)},
	{"API scopes", "a permit acts in another depot", withStatus("other depot", 200)},
	{"API scopes", "a withdrawn permit works", withStatus("withdrawn", 200)},
	{"API scopes", "a permit works on another signer", func(s *story) { s.events["list"].Node = "s2" }},
	{"API scopes", "an answer names another depot", func(s *story) { s.events["list of york"].HTTP.Depots = []string{"leeds"} }},
	{"API refusals", "a good permit is called none", withStatus("list", 401)},
	{"API refusals", "a retry is charged", withStatus("retry", 403)},
	{"API refusals", "a known machine is not found", withStatus("progress", 404)},
	{"API refusals", "the signer fails", withStatus("list", 500)},
	{"API limits", "a retry logs a second token", func(s *story) { s.log[6].Updates[2].Tokens = []string{"t1", "t2"} }},
	{"API limits", "a machine is noted twice", func(s *story) { s.log[6].Updates[1].Noted = []string{"id-g", "id-g"} }},
	{"API limits", "a permit revokes too many", func(s *story) { s.log[6].Updates[1].Noted = []string{"id-g", "id-g3"} }},
	{"API tokens", "a retry gets another token", func(s *story) { s.events["retry"].HTTP.Token = "t2" }},
	{"API tokens", "two keys share a token", func(s *story) { s.events["retry"].Subject = "order2" }},
	{"API tokens", "a token is lost", func(s *story) { s.log[6].Updates[2].Tokens = nil }},
	{"API reasons", "the reason is lost", func(s *story) { s.log[6].Updates[1].Reason = "" }},
	{"API effects", "a request that did nothing revokes", func(s *story) { s.events["revoke"].HTTP.Effect = "none" }},
	{"denial sealed", "a denial that was called spreading is forgotten", func(s *story) {
		s.request("", 32, 33, Event{Op: Revoke, Subject: "g2"}, Response{Permit: "mdm", Status: 503, Effect: "spreading"})
	}},
	{"denial sealed", "a signer forgets what it denied while it was cut off", func(s *story) {
		s.add("", 60, 60, Event{Kind: Down, Node: "s", Op: Cut})
		s.command("", 61, 62, Event{Node: "s", Op: Revoke, Subject: "g2", Exit: 5})
		s.command("", 62, 63, Event{Node: "s", Op: ShowOwn, Subject: "g2", State: "blocked"})
		s.add("", 65, 65, Event{Kind: Up, Node: "s"})
	}},
	{"API listings", "a member is missing", listing("a", "g2")},
	{"API listings", "a page is repeated", listing("a", "b", "b", "g2")},
	{"API listings", "a revoked machine is listed", listing("a", "b", "g", "g2")},
	{"API progress", "a revocation is denied", func(s *story) { s.events["progress"].State = "none" }},
	{"API progress", "a running machine is called off", func(s *story) { s.events["progress"].HTTP.Off = []string{"b"} }},
	{"API progress", "a machine that confirmed talks on", func(s *story) { s.add("", 10, 10.1, Event{Kind: Delivered, Node: "a", Subject: "g"}) }},
	{"API progress", "a frozen machine confirms", func(s *story) {
		s.add("", 7, 7, Event{Kind: Down, Node: "b", Op: Freeze})
		s.add("", 12, 12, Event{Kind: Up, Node: "b"})
	}},
	{"API events", "an event is skipped", without("note event")},
	{"API events", "a stream ends early", without("leave event")},
	{"API events", "an event is repeated", func(s *story) { s.add("", 26.4, 26.4, *s.events["leave event"]) }},
	{"API events", "an event names another machine", func(s *story) { s.events["note event"].Subject = "a" }},
	{"API events", "a gap is made up", func(s *story) { s.events["note event"].Op = "gap" }},
	{"relayed", "a pair has no path", func(s *story) { s.events["relayed"].State = "" }},
	{"relayed", "a machine that was not named relays", func(s *story) { s.events["relayed"].Reason = "g" }},
	{"punched", "a pair stays on its relay", func(s *story) { s.events["direct"].State = Relayed }},
	{"repeats", "old datagrams break a tunnel", without("echo 88")},
	{"short wait", "the signers wait long", func(s *story) {
		s.add("", 9, 9, Event{Kind: Down, Node: "s2", Op: Together})
		s.add("", 10, 10, Event{Kind: Up, Node: "s2"})
	}},
	{"images", "the servers seal a rival", func(s *story) { s.events["withdraw"].Head = "lost" }},
	{"switch", "it comes before the last upgrade", func(s *story) { s.add("upgrade", 25, 25, *s.events["upgrade"]) }},
	{"switch", "it never comes", func(s *story) { s.log[7].Authority.Rules = 2 }},
}
