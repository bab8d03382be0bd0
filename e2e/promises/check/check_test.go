package check_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/promises/check"
	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

func second(s float64) Time { return Time(1000+s*1000) * Time(time.Millisecond) }

// A story is a record that keeps every promise, with names for the events that tests spoil.
type story struct {
	events map[string]*Event
	log    []Block
}

func (s *story) add(name string, began, at float64, e Event) {
	e.Began, e.At = second(began), second(at)
	e.Role = map[byte]string{'a': Resident, 'b': Resident, 'g': Guest, 'r': Replica, 's': Signer}[e.Node[0]]
	s.events[cmp.Or(name, fmt.Sprint(len(s.events)))] = &e
}

func (s *story) command(name string, began, at float64, answer Event) {
	name = cmp.Or(name, fmt.Sprint("command ", len(s.events)))
	s.add(name+" call", began, began, Event{Kind: Call, Node: answer.Node, Op: answer.Op, Subject: answer.Subject})
	answer.Kind = Answer
	s.add(name, began, at, answer)
}

func (s *story) status(name string, at, started float64, node string, height uint64, generation uint32) {
	var trusted string
	for _, block := range s.log[:height+1] {
		if block.Authority != nil {
			trusted = block.Authority.Trusted
		}
	}
	s.add(name, at, at+0.1, Event{
		Kind: Status, Node: node, Started: second(started), Height: height, Head: s.log[height].Head, Trusted: trusted,
		Stored: height, Member: true, MeshIP: node, Generation: generation, NodeKey: fmt.Sprint(node, generation),
	})
}

// headless adds a status of b that shows nothing.
func (s *story) headless(at float64, role string) *Event {
	s.add("headless", at, at, Event{Kind: Status, Node: "b", Trusted: Keys(nil)})
	s.events["headless"].Role = role
	return s.events["headless"]
}

func (s *story) block(at float64, authority *Authority, updates ...Update) {
	for _, u := range updates {
		for i := range u.Effects {
			u.Effects[i].MeshIP = u.Effects[i].Machine
		}
	}
	height := len(s.log)
	s.log = append(s.log, Block{Head: fmt.Sprint("h", height), Parent: fmt.Sprint("h", height-1), Time: second(at), Updates: updates, Authority: authority})
}

// newStory has the residents a and b. The guest g is revoked, and g2 is cut off with its signer.
func newStory() *story {
	s := &story{events: map[string]*Event{}}
	signers := []string{"s", "s2", "s3", "s4", "s5"}
	s.block(0, &Authority{Trusted: "five", Signers: signers, Secrets: []string{"old"}})
	s.block(0.5, nil, Update{Hash: "u1", Kind: "admit", Sequence: "0/0", Effects: []Effect{{Machine: "a", NodeKey: "a0"}}})
	s.block(1.5, nil, Update{Hash: "u2", Kind: "admit", Sequence: "0/0", Follows: "u1", Effects: []Effect{{Machine: "b", NodeKey: "b0"}, {Machine: "g", NodeKey: "g0"}}})
	s.block(2, nil, Update{Hash: "u3", Kind: "admit", Signer: 4, Sequence: "4/0", Effects: []Effect{{Machine: "g2", NodeKey: "g20"}}})
	s.block(5.5, nil, Update{Hash: "u4", Kind: "rotate", Effects: []Effect{{Machine: "a", Generation: 1, NodeKey: "a1"}}})
	s.block(7.5, nil, Update{Hash: "u5", Kind: "revoke", Sequence: "0/1", Effects: []Effect{{Machine: "g"}}})
	s.block(11.2, nil, Update{Hash: "u6", Kind: "rotate", Effects: []Effect{{Machine: "a", Generation: 2, NodeKey: "a2"}}})
	s.block(19.5, &Authority{Trusted: "four", Signers: signers, CutOffs: map[int]uint64{4: 2}, Secrets: []string{"new"}}, Update{Hash: "u7", Kind: "authority-change"})

	s.command("join", 0, 1, Event{Node: "a", Op: Join, Subject: "a", Height: 1, NodeKey: "a0"})
	s.command("", 1, 2, Event{Node: "g", Op: Join, Subject: "g", Exit: 5})
	s.status("", 3, 0, "a", 3, 0)
	s.status("", 3, 0, "b", 3, 0)
	s.add("", 4, 4.1, Event{Kind: Delivered, Node: "a", Subject: "g"})
	s.command("rotate", 5, 6, Event{Node: "a", Op: Rotate, Subject: "a", Generation: 1, NodeKey: "a1"})
	s.command("revoke", 7, 8, Event{Node: "s", Op: Revoke, Subject: "g", Height: 5, Head: "h5", Update: "u5"})
	s.status("before crash", 9, 0, "a", 5, 1)
	s.status("b follows", 9, 0, "b", 5, 0)
	s.add("", 10, 10, Event{Kind: Sent, Node: "g", Subject: "a"})
	s.add("", 11, 11, Event{Kind: Call, Node: "a", Op: Rotate, Subject: "a"})
	s.add("", 11.5, 11.5, Event{Kind: Down, Node: "a", Op: Kill})
	s.add("", 12, 12, Event{Kind: Up, Node: "a"})
	s.status("after crash", 13, 12, "a", 6, 2)
	s.command("guess", 14, 15, Event{Node: "b", Op: Disable, Subject: "guess", Exit: 3})
	s.command("disable", 16, 17, Event{Node: "b", Op: Disable, Subject: "old"})
	s.status("off", 18, 0, "b", 6, 0)
	s.events["off"].LockOff = true
	s.command("approve", 19, 20, Event{Node: "s", Op: Approve, Subject: "p", Height: 7, Head: "h7", Update: "u7"})
	s.status("", 21, 12, "a", 7, 2)
	s.status("b locks", 21, 0, "b", 7, 0)
	s.add("", 22, 22, Event{Kind: Sent, Node: "g2", Subject: "a"})
	s.command("spent", 22, 23, Event{Node: "b", Op: Disable, Subject: "old", Exit: 3})
	s.add("", 30, 30, Event{Kind: Down, Node: "r", Op: Kill})
	s.add("", 80, 80, Event{Kind: Up, Node: "r"})
	s.goOn()
	for at := 4.0; at < 100; at += 3 {
		s.add(fmt.Sprint("echo ", at), at, at+0.1, Event{Kind: Echoed, Node: "a", Subject: "b"})
		s.add("", at, at+0.1, Event{Kind: Echoed, Node: "b", Subject: "a"})
	}
	s.status("", 100, 12, "a", 10, 2)
	s.status("b ends", 100, 0, "b", 10, 0)
	s.add("signer's export", 101, 102, Event{Kind: Exported, Node: "s", Log: s.log})
	s.add("export", 101, 103, Event{Kind: Exported, Node: "r", Log: slices.Clone(s.log)})
	return s
}

// goOn has the guest g3 denied on hung disks and sealed later, g4 leave, and a depot closed.
func (s *story) goOn() {
	s.log[1].Updates[0].Effects = append(s.log[1].Updates[0].Effects, Effect{Machine: "g3", Slot: 8, NodeKey: "g30", MeshIP: "g3"}, Effect{Machine: "g4", NodeKey: "g40", MeshIP: "g4"})
	s.block(24.5, nil, Update{Hash: "u8", Kind: "leave", Effects: []Effect{{Machine: "g4"}}})
	s.block(80.5, nil, Update{Hash: "u9", Kind: "revoke", Sequence: "0/1", Follows: "u5", Effects: []Effect{{Slot: 8}}})
	s.block(81.5, nil, Update{Hash: "u10", Kind: "withdraw-token", Sequence: "0/1", Follows: "u9"})

	s.command("show", 9, 10, Event{Node: "r", Op: Show, Subject: "a", State: "trusted", Generation: 1, NodeKey: "a1"})
	s.command("show revoked", 9, 10, Event{Node: "r", Op: Show, Subject: "g", State: "revoked", Reason: "s revoked it at height 5"})
	s.add("overheard", 9, 10, Event{Kind: Overheard, Node: "r"})
	s.command("", 0, 2, Event{Node: "g4", Op: Join, Subject: "g4", Height: 1, NodeKey: "g40"})
	s.command("", 24, 25, Event{Node: "g4", Op: Leave, Subject: "g4"})
	s.status("", 26, 12, "a", 8, 2)
	s.status("b sees the leave", 26, 0, "b", 8, 0)

	s.add("", 30, 80, Event{Kind: Unsynced, Node: "r", Op: Kill})
	for _, node := range []string{"a", "s", "s2"} {
		s.add("", 31, 50, Event{Kind: Unsynced, Node: node, Op: Hang})
	}
	s.command("unsealed", 32, 33, Event{Node: "s", Op: Revoke, Subject: "g3", Exit: 5})
	s.command("", 33, 34, Event{Node: "s", Op: ShowOwn, Subject: "g3", State: "blocked"})
	s.command("issue", 34, 39, Event{Node: "s", Op: Issue, Exit: 5})
	s.add("", 34.5, 34.6, Event{Kind: Delivered, Node: "a", Subject: "g3"})
	s.add("", 40, 40, Event{Kind: Sent, Node: "g3", Subject: "a"})
	s.status("hung", 45, 12, "a", 8, 2)
	s.events["hung"].Alarms = []string{"disk: a write has not finished"}

	s.command("withdraw", 81, 82, Event{Node: "s", Op: Withdraw, Subject: "york", Depot: "york", Height: 10, Head: "h10", Update: "u10"})
	s.command("tokens", 83, 84, Event{Node: "s", Op: Tokens, Names: []string{"york withdrawn"}})
	s.command("overtaken", 83, 84, Event{Node: "s", Op: Revoke, Subject: "g4", State: "left", Reason: "it left at height 8"})
	s.add("gatecrash", 85, 85, Event{Kind: Call, Node: "g5", Op: Gatecrash, Subject: "g5", Depot: "york", Issued: second(1)})
}

// loseEveryDisk makes the final logs lack heights 5 to 8, which were all that was sealed at the time.
func (s *story) loseEveryDisk() {
	s.add("archive", 27, 28, Event{Kind: Archived, Node: "r", Log: slices.Clone(s.log[:9])})
	for _, node := range []string{"r", "s", "s2"} {
		s.add("loss of "+node, 28.5, 28.5, Event{Kind: Down, Node: node, Op: Forget})
		s.add("", 29, 29, Event{Kind: Up, Node: node})
	}
	s.status("gap alarm", 29.5, 29, "s", 4, 0)
	s.events["gap alarm"].Member, s.events["gap alarm"].Alarms = false, []string{"gap: blocks 5 to 8 are sealed"}
	log := slices.Concat(s.log[:5], slices.Repeat([]Block{{Lost: true}}, 4), s.log[9:])
	s.events["export"].Log, s.events["signer's export"].Log = log, log
}

func (s *story) check(t *testing.T) check.Report {
	t.Helper()
	var events []Event
	for _, e := range s.events {
		events = append(events, *e)
	}
	slices.SortFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Kind, b.Kind))
	})
	report, err := check.Run(events, 0)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

type spoiler struct {
	check, how string
	spoil      func(*story)
}

var spoilers = []spoiler{
	{"P1 cut off", "it is answered", func(s *story) { s.add("", 22.1, 22.2, Event{Kind: Echoed, Node: "g2", Subject: "a"}) }},
	{"P1 gate", "a revoked machine's line arrives", func(s *story) { s.add("", 10, 10.1, Event{Kind: Delivered, Node: "a", Subject: "g"}) }},
	{"P1 gate", "a line is sent to a revoked machine", func(s *story) { s.add("", 10, 10.1, Event{Kind: Delivered, Node: "g", Subject: "a"}) }},
	{"P1 gate", "a machine from after a cut-off", func(s *story) { s.add("", 25, 26, Event{Kind: Delivered, Node: "a", Subject: "g2"}) }},
	{"P1 gate", "a machine that was never admitted", func(s *story) { s.add("", 4, 5, Event{Kind: Delivered, Node: "a", Subject: "g9"}) }},
	{"P1 shut-out", "a revoked machine is answered", func(s *story) { s.add("", 10.1, 10.2, Event{Kind: Echoed, Node: "g", Subject: "a"}) }},
	{"P2 kept", "a revocation is lost", func(s *story) { s.log[5].Updates = nil }},
	{"P2 kept", "a receipt is for another block", func(s *story) { s.events["approve"].Head = "rival" }},
	{"P2 kept", "a rotation is lost", func(s *story) { s.events["rotate"].NodeKey = "lost" }},
	{"P2 kept", "an admission is lost", func(s *story) { s.events["join"].Height = 2 }},
	{"P2 kept", "a revocation has no receipt and no reason", func(s *story) { s.events["revoke"].Height = 0 }},
	{"P2 kept", "a machine is called gone at another height", func(s *story) { s.events["overtaken"].Reason = "it left at height 7" }},
	{"P2 kept", "a machine is called gone before that is sealed", func(s *story) { s.status("", 84, 0, "s", 7, 0) }},
	{"P2 once", "an update is repeated", func(s *story) { s.log[7].Updates = s.log[4].Updates }},
	{"P2 once", "a signer's updates are swapped", func(s *story) { s.log[1].Updates, s.log[2].Updates = s.log[2].Updates, s.log[1].Updates }},
	{"P2 once", "an admission from before a recovery is sealed after it", func(s *story) { s.log[0].Updates = []Update{{Hash: "u0", Recovers: true}} }},
	{"P2 order", "a later request gets an earlier block", func(s *story) { s.events["revoke"].Height = 3 }},
	{"P2 lifecycle", "a revoked machine rotates", func(s *story) { s.command("late", 9, 10, Event{Node: "g", Op: Rotate, Subject: "g", Generation: 1}) }},
	{"P2 lifecycle", "a generation is given twice", func(s *story) { s.command("again", 7, 8, *s.events["rotate"]) }},
	{"P2 reach", "a head comes late", func(s *story) { delete(s.events, "b locks"); delete(s.events, "b sees the leave") }},
	{"P2 reach", "a head never comes", func(s *story) { s.status("b ends", 100, 0, "b", 9, 0) }},
	{"P3 forward", "a head falls", func(s *story) { s.status("", 10, 0, "b", 4, 0) }},
	{"P3 forward", "a crash takes a head", func(s *story) { s.status("after crash", 13, 12, "a", 4, 1) }},
	{"P3 agree", "a machine has another head", func(s *story) { s.events["b follows"].Head = "rival" }},
	{"P3 agree", "a machine has other keys", func(s *story) { s.events["b locks"].Trusted = "five" }},
	{"P3 agree", "a machine has a head that is lost", func(s *story) { s.events["b ends"].Height = 11 }},
	{"P3 agree", "a machine loses its head", func(s *story) { s.headless(50, Resident) }},
	{"P3 agree", "a machine has joined and has no head", func(s *story) {
		s.command("", 0, 0.1, Event{Node: "b", Op: Join, Subject: "b"})
		s.headless(0.2, Resident)
	}},
	{"P3 agree", "a server has no head", func(s *story) { s.headless(0, Replica).Node = "new" }},
	{"P3 agree", "a member has no head", func(s *story) { s.headless(0, Resident).Member = true }},
	{"P3 agree", "keys are trusted without a head", func(s *story) { s.headless(0, Resident).Trusted = "five" }},
	{"P3 agree", "a fork alarm", func(s *story) { s.events["b ends"].Alarms = []string{"fork"} }},
	{"P3 agree", "a replica has another log", func(s *story) { s.events["export"].Log[7].Head = "rival" }},
	{"P4 key", "a key that was never sealed", func(s *story) { s.events["before crash"].NodeKey = "unsigned" }},
	{"P4 key", "a key that its own head has replaced", func(s *story) { s.status("before crash", 9, 0, "a", 5, 0) }},
	{"P4 restart", "a crash leaves no key", func(s *story) { s.events["after crash"].Member = false }},
	{"P4 mid-rotation", "a crash leaves the old key at the new head", func(s *story) { s.status("after crash", 13, 12, "a", 6, 1) }},
	{"P5 lock", "the lock is off before any secret", func(s *story) { s.events["b follows"].LockOff = true }},
	{"P5 lock", "the lock is off after a wrong secret", func(s *story) { s.events["disable call"].Subject = "guess" }},
	{"P5 lock", "the lock stays off under new secrets", func(s *story) { s.events["b ends"].LockOff = true }},
	{"P5 secrets", "a guess is taken", func(s *story) { s.events["guess"].Exit = 0 }},
	{"P5 secrets", "a spent secret is taken", func(s *story) { s.events["spent"].Exit = 0 }},
	{"P6 talk", "two residents fall silent", func(s *story) { delete(s.events, "echo 19") }},
	{"P6 talk", "they end in silence", func(s *story) { delete(s.events, "echo 97") }},
	{"P6 alone", "they need a replica", func(s *story) { delete(s.events, "echo 49") }},
	{"P6 back", "a resident stays out", func(s *story) { s.events["b ends"].Member = false }},
	{"P6 back", "a replica stays behind", func(s *story) { s.events["export"].Log = s.log[:9] }},
	{"P2 order", "a revocation is in a block from before it was asked for", func(s *story) { s.command("revoke", 27, 28, *s.events["revoke"]) }},
	{"P2 majority", "a receipt comes with the replica dead", func(s *story) { s.command("withdraw", 60, 61, *s.events["withdraw"]) }},
	{"P2 votes", "a block is sealed on hung disks", func(s *story) { s.command("withdraw", 40, 41, *s.events["withdraw"]) }},
	{"P2 resume", "nothing is sealed any more", func(s *story) { s.add("", 150, 150, Event{Kind: Call, Node: "g", Op: Rotate, Subject: "g"}) }},
	{"revoke true", "it claims a machine that left", claimTheLeave},
	{"revoke true", "it claims another signer's revocation", func(s *story) { s.events["revoke"].Node = "s2" }},
	{"revoke true", "it has a receipt for a machine that it calls gone", func(s *story) { s.events["overtaken"].Height, s.events["overtaken"].Update = 8, "u8" }},
	{"revoke true", "it calls a leave a revocation", func(s *story) { s.events["overtaken"].State = "revoked" }},
	{"revoke true", "it calls a member gone", func(s *story) { s.events["overtaken"].Subject = "b" }},
	{"revoke cuts", "a resident lags behind a receipt", func(s *story) {
		delete(s.events, "b follows")
		s.add("", 14, 14.1, Event{Kind: Delivered, Node: "b", Subject: "g"})
	}},
	{"denial alone", "a hung disk keeps a denied machine in", func(s *story) { s.add("", 40, 40.1, Event{Kind: Delivered, Node: "a", Subject: "g3"}) }},
	{"denial alone", "a denial lapses", func(s *story) { s.add("", 70, 70.1, Event{Kind: Echoed, Node: "g3", Subject: "b"}) }},
	{"denial sealed", "it is forgotten", func(s *story) { s.log[9].Updates[0].Effects = nil }},
	{"show current", "an old key", func(s *story) { s.events["show"].Generation, s.events["show"].NodeKey = 0, "a0" }},
	{"show current", "a revoked machine is trusted", func(s *story) { s.events["show revoked"].State, s.events["show revoked"].NodeKey = "trusted", "g0" }},
	{"show current", "a member is not found", func(s *story) { s.events["show"].Exit = 4 }},
	{"show current", "the wrong signer is named", func(s *story) { s.events["show revoked"].Reason = "s2 revoked it at height 5" }},
	{"tokens ended", "a closed depot's token works", func(s *story) {
		s.log[3].Updates[0].Effects = append(s.log[3].Updates[0].Effects, Effect{Machine: "g5"})
	}},
	{"tokens ended", "the depot was not closed", func(s *story) { s.events["withdraw"].Depot = "" }},
	{"token list", "a closed depot's is valid", func(s *story) { s.events["tokens"].Names[0] = "york valid" }},
	{"token list", "a live one has expired", func(s *story) { s.events["tokens"].Names[0] = "hull expired" }},
	{"disk held", "a head is claimed", func(s *story) { s.events["hung"].Stored = 10 }},
	{"disk held", "a token is issued", func(s *story) { s.events["issue"].Exit = 0 }},
	{"disk alarm", "there is none", func(s *story) { s.events["hung"].Alarms = nil }},
	{"disk alarm", "there is only an earlier one", func(s *story) { s.events["hung"].Alarms = []string{"disk: the file of heads is missing"} }},
	{"members only", "a stranger reads the log", func(s *story) { s.events["overheard"].Problem = "blocks" }},
	{"recovery", "it goes on from a lower head", func(s *story) { s.loseEveryDisk(); s.events["archive"].Log = s.log[:10] }},
	{"recovery", "a signer had the blocks", func(s *story) { s.loseEveryDisk(); s.events["loss of s2"].Op = Kill }},
	{"recovery", "no alarm names the gap", func(s *story) { s.loseEveryDisk(); s.events["gap alarm"].Alarms = nil }},
	{"P3 agree", "restored servers seal a rival chain", func(s *story) { s.loseEveryDisk(); s.events["archive"].Log[3].Head = "rival" }},
	{"P3 agree", "a recovery leaves the chain", func(s *story) { s.loseEveryDisk(); s.events["export"].Log[9].Parent = "rival" }},
}

// claimTheLeave answers a revocation with the receipt of the machine's own leave.
func claimTheLeave(s *story) {
	s.command("overtaken", 83, 84, Event{Node: "s", Op: Revoke, Subject: "g4", Height: 8, Head: "h8", Update: "u8"})
}

func TestARevocationThatMeetsALeaveIsOrderedAsThatLeave(t *testing.T) {
	s := newStory()
	claimTheLeave(s)
	for _, result := range s.check(t) {
		if broken := len(result.Broken) > 0; broken != (result.Name == "revoke true") {
			t.Errorf("%s: %q", result.Name, result.Broken)
		}
	}
}

func TestAGoodRecordPassesAndExercisesEveryCheck(t *testing.T) {
	s := newStory()
	plain := s.check(t)
	s.loseEveryDisk()
	report := plain.Add(s.check(t)).Add(newSequel().check(t)).Add(newGuarded().check(t)).Add(newForked().check(t)).Add(newAdded().check(t))
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	spoiled := map[string]bool{}
	for _, spoiler := range slices.Concat(spoilers, sequelSpoilers, guardedSpoilers, forkSpoilers, addedSpoilers) {
		spoiled[spoiler.check] = true
	}
	for _, result := range report {
		if result.Checked == 0 || !spoiled[result.Name] {
			t.Errorf("%s ran %d times; some record is made to break it: %t", result.Name, result.Checked, spoiled[result.Name])
		}
	}
}

func TestEachCheckFailsOnARecordThatBreaksItsPromise(t *testing.T) {
	expectEachCaught(t, newStory, spoilers)
	expectEachCaught(t, newSequel, sequelSpoilers)
	expectEachCaught(t, newGuarded, guardedSpoilers)
	expectEachCaught(t, newForked, forkSpoilers)
	expectEachCaught(t, newAdded, addedSpoilers)
}

func expectEachCaught(t *testing.T, good func() *story, spoilers []spoiler) {
	for _, spoiler := range spoilers {
		t.Run(spoiler.check+" "+spoiler.how, func(t *testing.T) {
			s := good()
			spoiler.spoil(s)
			report := s.check(t)
			if !slices.ContainsFunc(report, func(r check.Result) bool { return r.Name == spoiler.check && len(r.Broken) > 0 }) {
				t.Errorf("it passed; the others said: %v", report.Err())
			}
		})
	}
}

func TestAJoiningMachineMayHaveNoHeadYet(t *testing.T) {
	s := newStory()
	s.headless(0, Resident)
	if err := s.check(t).Err(); err != nil {
		t.Error(err)
	}
}

func TestARolledBackDiskExcusesOnlyThatMachine(t *testing.T) {
	for victim, excused := range map[string]bool{"b": true, "a": false} {
		s := newStory()
		s.add("", 60, 60, Event{Kind: Down, Node: victim, Op: Forget})
		s.status("", 61, 60.5, "b", 5, 0)
		s.add("", 62, 62, Event{Kind: Up, Node: victim})
		s.status("b ends", 100, 60.5, "b", 10, 0)
		if err := s.check(t).Err(); (err == nil) != excused {
			t.Errorf("b's head fell after %s lost its disk: %v", victim, err)
		}
	}
}

func TestAStalledClientIsReportedAndExcusesNothing(t *testing.T) {
	s := newStory()
	delete(s.events, "echo 49") // which leaves 6 s of silence
	s.add("", 47, 51, Event{Kind: Stalled, Node: "a"})
	if err := s.check(t).Err(); err == nil || !strings.Contains(err.Error(), "stalled for 4s") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyABlockThatIsSealedDuringTheExportsMayBeInNone(t *testing.T) {
	for _, c := range []struct {
		node   string
		at     float64
		passes bool
	}{{"s", 100.9, false}, {"r2", 100.9, false}, {"r2", 102.5, true}, {"r", 100.9, false}, {"r", 102.5, false}, {"r", 102.8, true}} {
		s := newStory()
		s.events["export"].Began = second(102.7)
		s.add("", c.at, c.at, Event{Kind: Status, Node: c.node, Height: 11, Stored: 11, Head: "h11"})
		if err := s.check(t).Err(); (err == nil) != c.passes {
			t.Errorf("%s showed a height that no export has at %v s: %v", c.node, c.at, err)
		}
	}
}
