package check_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/e2e/promises/check"
	. "meshlock/e2e/promises/record" //nolint:staticcheck // the story below is a table of its names
)

func (s *story) breaks(t *testing.T, name string) bool {
	t.Helper()
	return slices.ContainsFunc(s.check(t), func(r check.Result) bool { return r.Name == name && len(r.Broken) > 0 })
}

// A cause is what happened before an alarm, and whether that explains it.
type cause struct {
	what     string
	explains bool
	happen   func(*story)
}

func during(node string, kind Kind, op string, from, to float64, by time.Duration) func(*story) {
	return func(s *story) { s.add("", from, to, Event{Kind: kind, Node: node, Op: op, By: by}) }
}

func outage(node string, from, to float64) func(*story) {
	return func(s *story) {
		s.add("", from, from, Event{Kind: Down, Node: node, Op: Kill})
		s.add("", to, to, Event{Kind: Up, Node: node})
	}
}

func expectCauses(t *testing.T, raise func(*story), causes []cause) {
	t.Helper()
	for _, c := range causes {
		s := newSequel()
		raise(s)
		c.happen(s)
		if s.breaks(t, "alarms") == c.explains {
			t.Errorf("%s explains the alarm: %t, want %t", c.what, !c.explains, c.explains)
		}
	}
}

func TestAnUnfinishedWriteNeedsSomethingThatHeldItUp(t *testing.T) {
	expectCauses(t, func(s *story) { s.events["a at 21"].Alarms = []string{"disk: a write has not finished within 5s"} }, []cause{
		{"a hung disk", true, during("a", Unsynced, Hang, 15, 22, 0)},
		{"a short hang", false, during("a", Unsynced, Hang, 20, 22, 0)},
		{"a hang that has ended", false, during("a", Unsynced, Hang, 10, 17, 0)},
		{"a very slow disk", true, during("a", Slowed, "", 15, 22, time.Second)},
		{"a disk that is a little slow", false, during("a", Slowed, "", 15, 22, 100*time.Millisecond)},
		{"a short spell of slowness", false, during("a", Slowed, "", 20, 22, time.Second)},
		{"another node's slow disk", false, during("b", Slowed, "", 15, 22, time.Second)},
		{"a host that stands still", true, during("host", Strained, "", 15, 21, 0)},
	})
}

func TestAGapNeedsBlocksThatNobodyCouldGive(t *testing.T) {
	says := func(alarm string) func(*story) {
		return func(s *story) {
			outage("r", 20, 33)(s)
			s.events["gap"].Alarms = []string{alarm}
		}
	}
	expectCauses(t, func(s *story) {
		s.status("gap", 35, 10, "s3", resumed, 0)
		s.events["gap"].Alarms = []string{"gap: blocks 6 to 8 are sealed"}
	}, []cause{
		{"a replica that was down", true, outage("r", 20, 33)},
		{"a replica that has long been back", false, outage("r", 15, 20)},
		{"another signer that was down", false, outage("s2", 20, 33)},
		{"a cut", true, during("r", Parted, Cut, 20, 33, 0)},
		{"a host that stood still", true, during("host", Strained, "", 20, 33, 0)},
		{"an outage, with blocks that the server has", false, says("gap: blocks 5 to 8 are sealed")},
		{"an outage, with blocks that are not sealed yet", false, says("gap: blocks 6 to 11 are sealed")},
	})
}

func TestAnUnsealedReleaseNeedsAChangeThatOvertookIt(t *testing.T) {
	const alarm = "unsealed: the removal or release of signer s3 is in force here, but another change was sealed first."
	released := func(signer string, at float64, approved bool) func(*story) {
		return func(s *story) {
			s.command("", at, at+0.1, Event{Node: "s", Op: Propose, Subject: signer, Proposal: "lost", Exit: NeedsApprovals})
			if approved {
				s.command("", at+0.2, at+0.3, Event{Node: "s2", Op: Approve, Subject: "lost", Exit: Refused})
			}
		}
	}
	expectCauses(t, func(s *story) { s.events["a at 49"].Alarms = []string{alarm} }, []cause{
		{"a release before another change", true, released("s3", 39.5, true)},
		{"no release", false, func(*story) {}},
		{"another signer's release", false, released("s", 39.5, true)},
		{"a release that nobody approved", false, released("s3", 39.5, false)},
		{"a release that has since been sealed", false, func(s *story) {
			released("s3", 39.5, true)(s)
			s.update(refilled).Burn = []int{2}
		}},
		{"a release after the last change", false, func(s *story) {
			s.status("", 48.1, 0, "s", refilled, 0)
			released("s3", 48.5, true)(s)
		}},
	})
}

func TestALossExcusesOnlyTheListsThatDependOnIt(t *testing.T) {
	for _, c := range []struct {
		check  string
		answer Event
		broken bool
	}{
		{"exit codes", Event{Op: List, Exit: Refused}, true},
		{"exit codes", Event{Op: Tokens, Exit: Refused}, true}, // no machine joined in these lost blocks
		{"lists", Event{Op: List, Names: []string{"a", "unknown-b", "g2"}}, false},
		{"lists", Event{Op: List, Names: []string{"a", "g2"}}, true},
	} {
		s := newStory()
		s.loseEveryDisk()
		c.answer.Node = "s"
		s.command("", 90, 91, c.answer)
		if s.breaks(t, c.check) != c.broken {
			t.Errorf("after a loss, %+v breaks %s: %t", c.answer, c.check, !c.broken)
		}
	}
}
