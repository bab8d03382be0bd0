package agent_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/migrate/notices"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

// oldFiles returns what an older version wrote.
func oldFiles(sample string) map[string][]byte {
	var old struct{ Files map[string][]byte }
	must(json.Unmarshal(trusttest.Must(os.ReadFile("testdata/"+sample+".json")), &old))
	return old.Files
}

// install stops a machine, and gives it those files.
func (m *machine) install(sample string) {
	m.node.Crash()
	must(store.Remove(m.disk, store.JournalFile, store.NoteFile))
	for name, data := range oldFiles(sample) {
		must(disk.Replace(m.disk, name, data))
	}
}

// upgraded gives the last of six machines the files that 0.5.0 wrote for it, but for some. Signer 1 had
// noticed machines 0 to 2. Machine 1 was pardoned, 2 was pardoned and noticed again, and 3 had an approved notice.
// The frames are what 0.6.0 sends of such things: each pardon, and a question about each notice.
func upgraded(t *testing.T, lost ...string) (f *fleet, m *machine, frames []wire.Frame) {
	f = newFleetOf(t, 1, 4, 6, trusttest.FirstRules)
	f.awaitHead(f.machines...)
	m = f.machines[5]
	m.install("notices-0.5.0")
	var stored notices.List
	must(store.Load(m.disk, "notices", &stored))
	denials := stored.Denials(&f.net.State.Sight)
	for i := range stored {
		if stored[i].Pardon() {
			denials = append(denials, &stored[i].OldDenial)
		}
	}
	for _, each := range denials {
		d := each.(*trust.OldDenial)
		if d.Pardon() {
			later := *d
			later.Kind, later.Round = 7, 9 // would lift the second notice of machine 2
			frames = append(frames, wire.Encode(wire.Deny(d)), wire.Encode(wire.Deny(&later)))
		} else if d.Kind == trust.DenyCarried {
			frames = append(frames, append(wire.Frame{30}, wire.Encode(&wire.OldDenial{Denial: d})[1:]...))
		}
	}
	for _, name := range lost {
		must(m.disk.Remove(name))
	}
	must(m.disk.SyncDir())
	return f, m, frames
}

func (f *fleet) wantBlocked(m *machine, want ...int) {
	f.Helper()
	var got []int
	for i, other := range f.machines {
		if k := f.net.Credential(other.keys); k != nil && m.Blocklist().Refuses(k) != nil {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) {
		f.Fatalf("%s blocks machines %v, want %v", m.node.Name, got, want)
	}
}

func TestWhoeverANoticeBlockedStaysBlockedAndWhoeverWasPardonedStaysIn(t *testing.T) {
	for _, lost := range [][]string{nil, {"notices"}, {"notices-copy"}, {"heads"}} {
		f, m, _ := upgraded(t, lost...)
		for start := range 2 {
			m.reported = 0
			if m.powerCycle(); start == 0 && slices.Contains(lost, "notices") {
				f.world.Run(time.Second)
				f.churn(1) // it waits to hear from the log, and these tests have no signer to send a beacon
			}
			f.await(30*time.Second, "traffic", func() bool { return m.is(agent.StandingMember) })
			f.wantBlocked(m, 0, 2, 3)
			f.mute(m, f.machines[0])
			f.talk(m, f.machines[1])
		}
		if _, err := m.disk.Read("notices"); err == nil {
			t.Errorf("without %v, the notices are still there", lost)
		}
	}
}

func TestAPowerCutAtAnyStepOfTheUpgradeLosesNoNotice(t *testing.T) {
	for step := range 60 {
		f, m, _ := upgraded(t)
		f.withholdDenials()
		m.disk.CutPowerAt(1+step, nil)
		m.node.Restart()
		f.world.Run(3 * time.Second)
		m.powerCycle()
		f.await(30*time.Second, "traffic", func() bool { return m.is(agent.StandingMember) })
		f.wantBlocked(m, 0, 2, 3)
	}
}

func TestNoNoticeOrPardonThatIsShownLaterChangesAnything(t *testing.T) {
	f, m, frames := upgraded(t)
	m.node.Restart()
	newer := f.machines[4]
	f.world.Add("old", f.spareAddress(), trust.PublicKey{1}, func(env node.Env) error {
		for _, to := range []*machine{m, newer} {
			link := env.Dial(to.node.Address().String(), trust.PublicKey{}, &quiet{})
			for _, frame := range frames {
				link.Send(frame)
			}
			node.Send(link, wire.Deny(&trust.Disablement{Secret: f.net.Secret}))
		}
		return nil
	})
	f.world.Run(10 * time.Second)
	if !m.Status().LockOff {
		t.Fatal("the link did not outlast the old frames")
	}
	f.wantBlocked(m, 0, 2, 3)
	f.wantBlocked(newer, 3)

	// What only one machine's notices block is reported, and no change of authority ends it.
	if carried := m.Status().Trouble.Stale; len(carried) != 2 {
		t.Fatalf("it reports %v", carried)
	}
	f.commit(f.net.Change(func(*trust.Change) {}))
	f.awaitHead(m, newer)
	m.powerCycle()
	f.wantBlocked(m, 0, 2, 3)
}
