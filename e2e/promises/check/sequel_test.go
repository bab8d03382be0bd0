package check_test

import (
	"fmt"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

// The heights of the sequel's log.
const (
	suspended = iota + 3
	returned
	resumed
	revoked
	reinstated
	rekeyed
	rotated
	released
	refilled
)

// newSequel has the residents a and b. The guest g is suspended and resumed, g2 revoked and reinstated, and g3 copied.
// The signer s2 is released, and revokes g3 before it hears so. Then the network idles.
func newSequel() *story {
	s := &story{events: map[string]*Event{}}
	s.sealSequel()
	for at := 3.0; at <= 100; at += 2 {
		var height uint64
		for height < refilled && s.log[height+1].Time < second(at) {
			height++
		}
		for _, node := range []string{"a", "b", "r", "s"} {
			name := fmt.Sprint(node, " at ", at)
			s.status(name, at, 0, node, height, 0)
			s.events[name].Member, s.events[name].Ready = node < "r", true
		}
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "a", Subject: "b"})
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "b", Subject: "a"})
	}
	s.events["a at 5"].Budgets = []int{1, 2, 2}
	s.add("stream", 10, 10.1, Event{Kind: Streamed, Node: "a", Subject: "b"})
	s.undo()
	s.inquire()
	s.add("idle", 50, 90, Event{Kind: Idle, Node: "r"})
	s.command("follow", 50, 90, Event{Node: "r", Op: Follow, Exit: Abandoned})
	s.add("export", 101, 102, Event{Kind: Exported, Node: "r", Log: s.log})
	return s
}

func (s *story) sealSequel() {
	authority := &Authority{Trusted: "three", Signers: []string{"s", "s2", "s3"}, Budget: 2}
	change := func(at float64, u Update) {
		u.Hash, u.Kind, u.Proposal, u.Approvers = fmt.Sprint("u", len(s.log)), "authority-change", fmt.Sprint("p", len(s.log)), []int{0, 2}
		s.command("proposal "+u.Proposal, at-0.4, at-0.3, Event{Node: "s", Op: Propose, Proposal: u.Proposal, Exit: NeedsApprovals})
		s.command("approval "+u.Proposal, at-0.2, at+0.1, Event{Node: "s3", Op: Approve, Subject: u.Proposal, Height: uint64(len(s.log)), Head: fmt.Sprint("h", len(s.log)), Update: u.Hash})
		s.block(at, authority, u)
	}
	on := func(name string) []Effect { return []Effect{{Machine: name}} }
	s.block(0, authority)
	var founders []Effect
	for _, name := range []string{"a", "b", "g", "g2", "g3"} {
		founders = append(founders, Effect{Machine: name, NodeKey: name + "0"})
	}
	s.block(1, nil, Update{Hash: "u1", Kind: "admit", Effects: founders})
	change(2, Update{ReturnsPerDay: 86400})
	s.block(4, nil, Update{Hash: "u3", Kind: Suspend, Alone: true, Ticket: new(uint64(0)), Effects: on("g")})
	s.block(6, nil, Update{Hash: "u4", Kind: "return-ticket"})
	s.block(14, nil, Update{Hash: "u5", Kind: Resume, Effects: on("g")})
	s.block(18, nil, Update{Hash: "u6", Kind: Revoke, Signer: 1, Alone: true, Ticket: new(uint64(0)), Effects: on("g2")})
	s.block(28, nil, Update{Hash: "u7", Kind: Reinstate, Proposal: "p7", Approvers: []int{0, 2}, Effects: on("g2")})
	s.block(30, nil, Update{Hash: "u8", Kind: Rotate, Effects: []Effect{{Machine: "g2", Generation: 1, NodeKey: "g21"}}})
	s.block(34, nil, Update{Hash: "u9", Kind: Rotate, Effects: []Effect{{Machine: "g3", Generation: 1, NodeKey: "g31"}}})
	change(40, Update{Burn: []int{1}})
	change(48, Update{Refill: []int{1}})
}

func (s *story) undo() {
	answered := func(name string, at float64) {
		for _, resident := range []string{"a", "b"} {
			s.add(name+" hears "+resident, at, at+0.1, Event{Kind: Echoed, Node: name, Subject: resident})
		}
	}
	s.command("suspend", 3.9, 4.1, Event{Node: "s", Op: Suspend, Subject: "g", Height: suspended, Head: "h3", Update: "u3"})
	s.command("show suspended", 5, 5.1, Event{Node: "r", Op: Show, Subject: "g", State: "suspended", NodeKey: "g0"})
	s.status("suspended", 6.5, 0, "g", returned, 0)
	s.events["suspended"].Member = false
	s.add("", 10, 10, Event{Kind: Sent, Node: "g", Subject: "a"})
	s.command("resume", 13.9, 14.1, Event{Node: "s", Op: Resume, Subject: "g", Height: resumed, Head: "h5", Update: "u5"})
	answered("g", 16)

	s.command("", 0.5, 1.5, Event{Node: "g2", Op: Join, Subject: "g2", Height: 1, NodeKey: "g20"})
	s.command("revoke", 17.9, 18.1, Event{Node: "s2", Op: Revoke, Subject: "g2", Height: revoked, Head: "h6", Update: "u6"})
	s.events["revoke call"].Why = "stolen"
	s.command("wait", 19.5, 20, Event{Node: "s2", Op: Wait, Subject: "g2", State: Reported})
	s.command("show revoked", 20, 21, Event{Node: "r", Op: Show, Subject: "g2", State: "revoked", Reason: "s2 revoked it at height 6", Why: "stolen"})
	s.command("reinstate", 27, 27.5, Event{Node: "s", Op: Reinstate, Subject: "g2", Proposal: "p7", Exit: NeedsApprovals})
	s.command("approve", 27.9, 28.1, Event{Node: "s3", Op: Approve, Subject: "p7", Height: reinstated, Head: "h7", Update: "u7"})
	answered("g2", 32)
	s.status("reinstated", 33, 0, "g2", rekeyed, 1)
	s.events["reinstated"].Admitted = reinstated

	s.add("", 36, 36, Event{Kind: Sent, Node: "g3" + OldCopy, Subject: "a"})
	s.command("mistake", 42, 43, Event{Node: "s2", Op: Mistake, Subject: "g3", Exit: Unavailable})
	answered("g3", 44)
	s.status("lapsed", 45, 41, "s2", released, 0)
	s.events["lapsed"].Member, s.events["lapsed"].Ready, s.events["lapsed"].Alarms = false, true, []string{"lapsed: g3"}
	for _, signer := range []string{"s2", "s3"} {
		s.status(signer+" idles", 85, 41, signer, refilled, 0)
		s.events[signer+" idles"].Member, s.events[signer+" idles"].Ready = false, true
	}
	s.command("discard", 45, 46, Event{Node: "s", Op: Discard, Subject: "p", State: Retracted})
}

func (s *story) inquire() {
	s.command("list", 20, 21, Event{Node: "r", Op: List, Names: []string{"a", "b", "g", "g3"}})
	s.command("why", 20, 21, Event{Node: "r", Op: Why, Subject: "g2", Exit: Refused})
	s.command("ping", 20, 21, Event{Node: "a", Op: Ping, Subject: "b", Names: []string{"b"}})
	s.command("latest", 20, 21, Event{Node: "r", Op: Latest, Height: revoked, Head: "h6"})
	s.command("fleet", 20, 21, Event{Node: "r", Op: Fleet, Height: revoked, Names: []string{"a"}})
	s.command("", 2, 3, Event{Node: "r", Op: Events, Names: []string{"1 admit a", "1 admit b", "1 admit g", "1 admit g2", "1 admit g3"}})
	s.command("events", 20, 21, Event{Node: "s", Op: Events, Names: []string{"3 suspend g", "5 resume g", "6 revoke g2"}})
	for _, signer := range []string{"s2", "s3"} {
		s.add("", 92, 92, Event{Kind: Down, Node: signer, Op: Kill})
	}
	s.command("doctor", 94, 95, Event{Node: "s", Op: Doctor, State: "failed", Exit: 1})

	for i, key := range []string{"one", "two", "three", "one"} {
		answer := Event{Node: "s", Op: Fetch, Subject: "permit", Key: key, Token: key}
		if i == PermitUses {
			answer.Exit, answer.Token = Refused, ""
		}
		s.command(fmt.Sprint("fetch ", i), float64(20+i), float64(20+i)+0.5, answer)
	}
	s.command("trespass", 24, 25, Event{Node: "s", Op: Trespass, Subject: "permit", Exit: NotFound})
	s.command("", 25, 26, Event{Node: "s", Op: EndPermit, Subject: "permit"})
	s.command("late fetch", 27, 28, Event{Node: "s", Op: Fetch, Subject: "permit", Key: "one", Exit: Forbidden})
}

func (s *story) update(height int) *Update { return &s.log[height].Updates[0] }

func delivered(from string, at float64) func(*story) {
	return func(s *story) { s.add("", at, at+0.1, Event{Kind: Delivered, Node: "a", Subject: from}) }
}

var sequelSpoilers = []spoiler{
	{"P1 gate", "a suspended machine's line arrives", delivered("g", 6)},
	{"P1 gate", "a reinstated machine's arrives before it has a key", delivered("g2", 29.5)},
	{"P1 gate", "a replaced key's arrives", delivered("g3"+OldCopy, 36)},
	{"P1 suspended", "it is answered", func(s *story) { s.add("", 10.1, 10.2, Event{Kind: Echoed, Node: "g", Subject: "a"}) }},
	{"P1 old key", "it is answered", func(s *story) { s.add("", 36.1, 36.2, Event{Kind: Echoed, Node: "g3" + OldCopy, Subject: "a"}) }},
	{"P2 kept", "a suspension is lost", func(s *story) { s.log[suspended].Updates = nil }},
	{"P2 kept", "an approval is answered with another proposal's block", func(s *story) { s.events["approve"].Subject = "p2" }},
	{"P2 once", "a member is reinstated", func(s *story) { s.update(revoked).Effects = nil }},
	{"P2 stored", "the replica lacks a block that was acknowledged", func(s *story) { s.events["r at 19"].Stored = resumed }},
	{"P2 stored", "a crash takes a stored block", func(s *story) { s.status("s2 idles", 85, 80, "s2", revoked, 0) }},
	{"P4 key", "a reinstated machine keeps its old key", func(s *story) { s.events["reinstated"].Generation, s.events["reinstated"].NodeKey = 0, "g20" }},
	{"P6 streams", "a connection breaks", func(s *story) { s.events["stream"].Problem = "reset" }},
	{"P6 undone", "a resumed machine stays out", func(s *story) { s.add("g hears a", 30, 30.1, *s.events["g hears a"]) }},
	{"P6 undone", "a reinstated machine stays out", func(s *story) { s.add("g2 hears b", 45, 45.1, *s.events["g2 hears b"]) }},
	{"P6 undone", "a reinstated machine gets no key", func(s *story) {
		s.update(rekeyed).Effects = nil
		s.add("", 100, 100, Event{Kind: Sent, Node: "g2", Subject: "a"})
	}},
	{"P6 undone", "a hold on a burnt ticket is enforced", func(s *story) { s.add("g3 hears a", 60, 60.1, *s.events["g3 hears a"]) }},
	{"revoke cuts", "a suspension is not enforced", delivered("g", 12)},
	{"revoke cuts", "a resumption undoes a revocation", func(s *story) {
		s.command("", 19, 20, Event{Node: "s", Op: Resume, Subject: "g2", Exit: Refused})
		delivered("g2", 25)(s)
	}},
	{"show current", "a suspended machine is trusted", func(s *story) { s.events["show suspended"].State = "trusted" }},
	{"show current", "a resumed machine is suspended", func(s *story) { s.command("show suspended", 15, 16, *s.events["show suspended"]) }},
	{"asked", "a machine is resumed unasked", func(s *story) { delete(s.events, "resume call") }},
	{"addresses", "a reinstatement moves a machine", func(s *story) { s.update(reinstated).Effects[0].MeshIP = "new" }},
	{"addresses", "two machines share one", func(s *story) { s.update(1).Effects[4].MeshIP = "g" }},
	{"addresses", "a machine shows another", func(s *story) { s.events["reinstated"].MeshIP = "new" }},
	{"standing", "a suspended machine is a member", func(s *story) { s.events["suspended"].Member = true }},
	{"approvals", "one is enough", func(s *story) { s.update(reinstated).Approvers = []int{2} }},
	{"approvals", "a signer approves unasked", func(s *story) { s.update(reinstated).Approvers = []int{1, 2} }},
	{"discards", "the approval counts", func(s *story) { s.events["discard"].Subject = "p11" }},
	{"tickets", "one is spent twice", func(s *story) { s.update(revoked).Signer = 0 }},
	{"tickets", "a burnt one is spent", func(s *story) { s.update(2).Burn = []int{1} }},
	{"tickets", "a node shows another budget", func(s *story) { s.events["a at 5"].Budgets[0] = 2 }},
	{"returns", "one is early", func(s *story) { s.log[returned].Time = second(4.5) }},
	{"returns", "one is not owed", func(s *story) { s.update(returned).Signer = 2 }},
	{"returns", "one never comes", func(s *story) { s.log[returned].Updates = nil }},
	{"reasons", "another is shown", func(s *story) { s.events["show revoked"].Why = "lost" }},
	{"lists", "a member is missing", func(s *story) { s.events["list"].Names = []string{"a", "b", "g"} }},
	{"lists", "a revoked machine is listed", func(s *story) { s.events["list"].Names = []string{"a", "b", "g", "g2", "g3"} }},
	{"lists", "the log is old", func(s *story) { s.events["latest"].Height, s.events["latest"].Head = resumed, "h5" }},
	{"why", "a revoked machine may talk", func(s *story) { s.events["why"].Exit = 0 }},
	{"why", "a resident may not", func(s *story) { s.events["why"].Subject = "b" }},
	{"ping", "another machine answers", func(s *story) { s.events["ping"].Names[0] = "g" }},
	{"ping", "none does", func(s *story) { s.events["ping"].Exit = Unavailable }},
	{"events", "one is skipped", func(s *story) { s.events["events"].Names = s.events["events"].Names[1:] }},
	{"events", "the last is missing", func(s *story) { s.events["events"].Names = s.events["events"].Names[:2] }},
	{"reports", "fleet goes by an old head", func(s *story) { s.events["fleet"].Height = resumed }},
	{"reports", "fleet confirms a machine that is behind", func(s *story) { s.status("a at 21", 21, 0, "a", resumed, 0) }},
	{"reports", "fleet confirms an old head", func(s *story) { s.events["fleet"].Confirmed = resumed }},
	{"reports", "fleet confirms a head that a machine lacks", func(s *story) { s.events["fleet"].Height, s.events["fleet"].Confirmed = reinstated, reinstated }},
	{"reports", "a wait counts a machine that is down", func(s *story) {
		s.add("", 18.5, 18.5, Event{Kind: Down, Node: "b", Op: Freeze})
		s.add("", 20.9, 20.9, Event{Kind: Up, Node: "b"})
	}},
	{"doctor", "it passes", func(s *story) { s.events["doctor"].State = "ok" }},
	{"permits", "one key gets two tokens", func(s *story) { s.events["fetch 3"].Token = "other" }},
	{"permits", "the limit is passed", func(s *story) { s.events["fetch 2"].Exit = 0 }},
	{"permits", "a live one is refused", func(s *story) { s.events["fetch 1"].Exit = Forbidden }},
	{"permits", "a withdrawn one works", func(s *story) { s.events["late fetch"].Exit, s.events["late fetch"].Token = 0, "one" }},
	{"permits", "another depot is shown", func(s *story) { s.events["trespass"].Exit = 0 }},
	{"exit codes", "a command crashes", func(s *story) { s.events["list"].Exit = 2 }},
	{"exit codes", "a member's rotation is refused", func(s *story) { s.command("", 20, 21, Event{Node: "a", Op: Rotate, Subject: "a", Exit: Refused}) }},
	{"alarms", "a clone alarm has no cause", func(s *story) { s.events["a at 9"].Alarms = []string{"clone: copied"} }},
	{"alarms", "a hold lapses with no release", func(s *story) { delete(s.events, "mistake call") }},
	{"idle", "a replica goes stale", func(s *story) { s.events["r at 85"].Stale = true }},
	{"idle", "a machine keeps a denial", func(s *story) { s.events["a at 85"].Denials = 1 }},
	{"idle", "a signer falls silent", func(s *story) { delete(s.events, "s3 idles") }},
	{"idle", "a stream ends", func(s *story) { s.events["follow"].Exit = Unavailable }},
	{"ready", "a signer is so too soon", func(s *story) { s.events["lapsed"].Height = revoked }},
	{"processes", "one ends", func(s *story) { s.add("", 30, 30, Event{Kind: Died, Node: "r"}) }},
	{"processes", "one grows", func(s *story) { s.events["a at 9"].MemoryMB = 900 }},
}
