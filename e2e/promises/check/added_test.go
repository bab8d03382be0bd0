package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

// The heights of the added story's log.
const (
	admitted = iota + 1
	elsewhere
	afterCutOff
	thiefRemoved
	timeUp
	idled
	abandoned
	hubRotated
)

// newAdded has the optional loads. The contractor g-term ends at 20 s. The container g-off is killed at 11 s, and g-on runs.
// The thief s2 is down while g-early and g-late take the two uses of its token. The resident a rotates at 50 s amid callers.
func newAdded() *story {
	s := &story{events: map[string]*Event{}}
	s.sealAdded()
	for _, load := range []string{Ends, Shared, Crowd} {
		s.add(load, 0, 0, Event{Kind: Added, Node: "r", Op: load})
	}
	give := func(node, token string, terms Terms) {
		s.add(node+" is given", 0.5, 0.5, Event{Kind: Presented, Node: node, Token: token, Terms: terms})
	}
	give("g-term", "t1", Terms{Issuer: "s", Uses: 1, MemberFor: 19 * time.Second})
	give("g-off", "t2", Terms{Issuer: "s", Uses: 2, Idle: 10 * time.Second})
	give("g-on", "t2", Terms{Issuer: "s", Uses: 2, Idle: 10 * time.Second})
	outage("s2", 0, 5)(s)
	s.add("", 0, 0, Event{Kind: Up, Node: "s"})
	for _, node := range []string{"g-early", "g-late", "g-spare"} {
		give(node, "t3", Terms{Issuer: "s2", Uses: 2})
	}
	s.command("", 0.5, 1, Event{Node: "a", Op: Join, Subject: "a", Height: admitted, NodeKey: "a0"})
	s.command("early joins", 1, 2.5, Event{Node: "g-early", Op: Join, Subject: "g-early", Height: elsewhere, NodeKey: "g-early0"})
	s.command("too late", 4, 5, Event{Node: "g-spare", Op: Join, Subject: "g-spare", Exit: Refused})
	s.add("", 11.5, 11.5, Event{Kind: Down, Node: "g-off", Op: Kill})
	for at := 1.0; at < 130; at += 2 {
		height := uint64(slices.IndexFunc(append(slices.Clone(s.log), Block{Time: second(at)}), func(b Block) bool { return b.Time >= second(at) }) - 1)
		s.status("", at, 0, "a", height, uint32(height/hubRotated))
		s.status(fmt.Sprint("g-on at ", at), at, 0, "g-on", height, 0)
		if at <= 11 {
			s.status("", at, 0, "g-off", height, 0)
		}
	}
	s.add("", 15, 15, Event{Kind: Sent, Node: "g-late", Subject: "a"})
	s.add("early talks", 120, 120.1, Event{Kind: Echoed, Node: "g-early", Subject: "a"})
	s.add("gatecrash", 16, 16, Event{Kind: Call, Node: "g-crash", Op: Gatecrash, Subject: "g-crash", Reason: Stolen})
	s.command("shown", 25, 26, Event{Node: "r", Op: Show, Subject: "g-term", State: "revoked", Reason: fmt.Sprint("it was revoked at height ", timeUp, " by a quorum's vote, because its time was up")})
	for i := range CrowdSize {
		for _, at := range []float64{48, 50} {
			s.add(fmt.Sprint("caller ", i, " at ", at), at, at+0.1, Event{Kind: Streamed, Node: fmt.Sprint("g", i), Subject: "a"})
		}
	}
	s.command("", 49.5, 50.5, Event{Node: "a", Op: Rotate, Subject: "a", Generation: 1, NodeKey: "a1"})
	s.add("copy", 60, 60, Event{Kind: Sent, Node: "a" + OldCopy, Subject: "g-on"})
	s.events["copy"].Role = Guest
	s.add("export", 131, 132, Event{Kind: Exported, Node: "r", Log: s.log})
	return s
}

func (s *story) sealAdded() {
	signers := []string{"s", "s2", "s3"}
	s.block(0, &Authority{Trusted: "three", Signers: signers})
	s.block(0.8, nil, Update{Hash: "u1", Kind: "admit", Effects: []Effect{
		{Machine: "a", NodeKey: "a0"}, {Machine: "g-term", NodeKey: "g-term0", Until: second(20)},
		{Machine: "g-off", NodeKey: "g-off0", Idle: 10 * time.Second}, {Machine: "g-on", NodeKey: "g-on0", Idle: 10 * time.Second},
	}})
	s.block(2, nil, Update{Hash: "u2", Kind: "admit", Effects: []Effect{{Machine: "g-early", NodeKey: "g-early0", Backers: []int{1}}}})
	s.block(4, nil, Update{Hash: "u3", Kind: "admit", Effects: []Effect{{Machine: "g-late", NodeKey: "g-late0", Backers: []int{1}}}})
	s.block(10, &Authority{Trusted: "two", Signers: signers, CutOffs: map[int]uint64{1: elsewhere}, Stolen: []int{1}}, Update{Hash: "u4", Kind: "authority-change"})
	s.block(20.5, nil, Update{Hash: "u5", Kind: Revoke, Cause: TimeUp, Effects: []Effect{{Machine: "g-term"}}})
	s.block(24, nil, Update{Hash: "u6", Kind: Suspend, Cause: Idleness, Effects: []Effect{{Machine: "g-off"}}})
	s.block(36, nil, Update{Hash: "u7", Kind: Revoke, Cause: StayedOff, Effects: []Effect{{Machine: "g-off"}}})
	s.block(50, nil, Update{Hash: "u8", Kind: Rotate, Effects: []Effect{{Machine: "a", Generation: 1, NodeKey: "a1"}}})
}

func endsToo(height int, name string) func(*story) {
	return func(s *story) { s.update(height).Effects = append(s.update(height).Effects, Effect{Machine: name}) }
}

// returns has g-off run from a time on.
func returns(from float64) func(*story) {
	return func(s *story) {
		for at := from; at < 40; at++ {
			s.status("", at, from, "g-off", thiefRemoved, 0)
		}
	}
}

var addedSpoilers = []spoiler{
	{"A6 terms", "a contractor has no end", func(s *story) { s.update(admitted).Effects[1].Until = 0 }},
	{"A6 terms", "it has too long", func(s *story) { s.update(admitted).Effects[1].Until = second(30) }},
	{"A6 terms", "it has too little", func(s *story) { s.update(admitted).Effects[1].Until = second(10) }},
	{"A6 terms", "an ordinary machine is ephemeral", func(s *story) { s.update(admitted).Effects[0].Idle = time.Minute }},
	{"A6 time", "the end comes early", func(s *story) { s.update(admitted).Effects[1].Until = second(23) }},
	{"A6 time", "it never comes", func(s *story) { s.update(timeUp).Effects = nil }},
	{"A6 time", "it takes a machine with no term", endsToo(timeUp, "g-early")},
	{"A6 silent", "a running machine is idle", endsToo(idled, "g-on")},
	{"A6 silent", "a machine with no limit is", endsToo(idled, "g-early")},
	{"A6 silent", "one was off too briefly", returns(18)},
	{"A6 silent", "one that asks to come back is revoked", returns(26)},
	{"A6 silent", "one is revoked with no suspension", func(s *story) { s.update(idled).Effects = nil }},
	{"A6 running", "a running machine is idle", endsToo(idled, "g-on")},
	{"A6 gone", "a dead container stays", func(s *story) { s.update(abandoned).Effects = nil }},
	{"asked", "a machine ends in a run without ends", func(s *story) { delete(s.events, Ends) }},
	{"show current", "an end has the wrong cause", func(s *story) { s.update(timeUp).Cause = StayedOff }},
	{"A7 away", "a token needs its issuer", func(s *story) {
		outage("s3", 0, 70)(s)
		s.events["g-spare is given"].Terms.Issuer = "s3"
	}},
	{"A7 uses", "a token admits one more", func(s *story) {
		s.update(afterCutOff).Effects = append(s.update(afterCutOff).Effects, Effect{Machine: "g-spare", NodeKey: "k", Backers: []int{1}})
	}},
	{"A7 uses", "a use is lost", func(s *story) { s.update(afterCutOff).Effects = nil }},
	{"exit codes", "a token with a use left is refused", func(s *story) { s.log[afterCutOff].Time = second(6) }},
	{"A7 backers", "the issuer is not named", func(s *story) { s.update(afterCutOff).Effects[0].Backers = nil }},
	{"A7 cut off", "a machine from after it talks", func(s *story) { s.add("", 15, 15.1, Event{Kind: Echoed, Node: "g-late", Subject: "a"}) }},
	{"A7 spared", "one from before it does not", func(s *story) { s.add("early talks", 5, 5.1, Event{Kind: Echoed, Node: "g-early", Subject: "a"}) }},
	{"tokens ended", "a thief's token works after the removal", func(s *story) { s.events["gatecrash"].Subject = "g-late" }},
	{"SV1 pause", "a line waits", func(s *story) { s.events["caller 3 at 50"].At = second(51.5) }},
	{"SV1 pause", "a connection breaks", func(s *story) { s.events["caller 3 at 50"].Problem = "reset" }},
	{"SV1 pause", "the machine had too few peers for a case", func(s *story) { delete(s.events, "caller 3 at 48") }},
	{"SV1 old key", "the copy is answered", func(s *story) { s.add("", 60, 60.1, Event{Kind: Echoed, Node: "a" + OldCopy, Subject: "g-on"}) }},
}

func TestACheckOfAnAddedLoadFailsWithNoCases(t *testing.T) {
	s := newStory()
	usual := len(s.check(t))
	for _, load := range []string{Ends, Shared, Crowd} {
		s.add("", 0, 0, Event{Kind: Added, Node: "r", Op: load})
	}
	for _, result := range s.check(t)[usual:] {
		if len(result.Broken) == 0 {
			t.Errorf("%s passed a record without its load", result.Name)
		}
	}
}

func TestAReleasedSignerMayProposeWhatItCannotRevoke(t *testing.T) {
	for exit, asked := range map[int]bool{NeedsApprovals: true, Unavailable: false} {
		s := newAdded()
		s.command("", 40, 41, Event{Node: "s", Op: Mistake, Subject: "g-late", Exit: exit})
		s.log[hubRotated].Updates = append(s.log[hubRotated].Updates, Update{Hash: "u9", Kind: Revoke, Approvers: []int{0, 2}, Effects: []Effect{{Machine: "g-late"}}})
		s.command("", 55, 56, Event{Node: "r", Op: Show, Subject: "g-late", State: "revoked", Reason: fmt.Sprint("it was revoked at height ", hubRotated, ", approved by s, s3")})
		if s.breaks(t, "asked") == asked || s.breaks(t, "show current") {
			t.Errorf("after exit %d: %v", exit, s.check(t).Err())
		}
	}
}
