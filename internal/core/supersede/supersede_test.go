package supersede

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// A branch is a network with the machines that it had before the servers were restored.
type branch struct {
	*trusttest.Network
	machines []*trusttest.Machine
}

func parted() (live, lost branch) {
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.machines = b.Enrol(0, "oslo", 4)
		b.Commit()
	}
	live.BeginRun("restored")
	return live, lost
}

// ended returns the live machines that the next heal would revoke or suspend.
func (b branch) ended(rival *trust.State) (targets []trust.Target) {
	ends, _ := Ends(Log{Head: b.State, Directory: b.Directory, Fork: b.fork}, rival, PartingOf(&b.State.Trail, &rival.Trail, Unknown))
	for _, end := range ends {
		targets = append(targets, b.Directory.Slot(end.Machine.Slot).Target())
	}
	return targets
}

func TestEndedAreTheSharedMachinesThatWentOnTheRival(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		live, lost := parted()
		want := []trust.Target{live.Credential(live.machines[1]).Target(), live.Credential(live.machines[2]).Target()}
		lost.Commit(lost.Rotate(lost.machines[0]), lost.Revoke(0, lost.machines[1]), lost.Leave(lost.machines[2]))
		live.Commit(live.Revoke(1, live.machines[3]))
		live.Enrol(1, "rome", 3) // the rival has never had these
		if recovers {
			live.Commit(live.Recover())
		}
		got := live.ended(lost.State)
		if !slices.EqualFunc(got, want, func(a, b trust.Target) bool { return a.Names(b) }) {
			t.Errorf("after a recovery: %t; got %v, want %v", recovers, got, want)
		}
	}
}

func TestEachChangeOfTheRivalMustBeRepeated(t *testing.T) {
	changing := func(edit func(*trust.Authority)) func(branch) trust.Update {
		return func(b branch) trust.Update { return b.Change(func(c *trust.Change) { edit(&c.Authority) }) }
	}
	for name, change := range map[string]func(branch) trust.Update{
		"budget":    changing(func(a *trust.Authority) { a.Policy.Budget = 3 }),
		"approvals": changing(func(a *trust.Authority) { a.Policy.Approvals = 3 }),
		"tolerance": changing(func(a *trust.Authority) { a.Policy.FixedTolerance = true }),
		"replicas":  changing(func(a *trust.Authority) { a.Coordinators = a.Coordinators[:1] }),
		"secrets":   changing(func(a *trust.Authority) { a.Disablements = []trust.Hash{{1}} }),
		"votes":     changing(func(a *trust.Authority) { a.Signers[0].Votes = 2 }),
		"settings":  func(b branch) trust.Update { return b.Set(func(s *trust.Settings) { s.ExpireAfter = 9 }) },
		"retired":   func(b branch) trust.Update { return b.Remove(3, 0, 3, false) },
		"stolen":    func(b branch) trust.Update { return b.Remove(0, 1, 1, true) },
		"added": func(b branch) trust.Update {
			return b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, b.NewSigner()) })
		},
	} {
		live, lost := parted()
		lost.Commit(change(lost))
		lost.Commit(lost.Recover())
		if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != 1 {
			t.Errorf("%s: approvers are asked for %q", name, got)
		}
		live.Commit(change(live))
		if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != 0 {
			t.Errorf("%s: after the repeat they are asked for %q", name, got)
		}
	}
}

func TestAChangeBackMustBeRepeatedThoughTheRivalHasDroppedTheSharedEpochs(t *testing.T) {
	var live, lost branch
	budget := func(b branch, to uint32) {
		b.Commit(b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = to }))
	}
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		budget(*b, 3)
	}
	live.BeginRun("restored")
	for range 20 {
		budget(lost, trust.DefaultPolicy().Budget)
	}
	if got := Unrepeated(&live.State.Trail, &lost.State.Thinned().Trail); !slices.Equal(got, []string{"set the budget to 16"}) {
		t.Errorf("approvers are asked for %q", got)
	}
}

func TestWhatTheRivalAddedMayBeRepeatedWithNewKeys(t *testing.T) {
	for name, add := range map[string]func(branch) trust.Update{
		"signer": func(b branch) trust.Update {
			card := b.NewSigner()
			return b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, card) })
		},
		"replica": func(b branch) trust.Update {
			return b.Change(func(c *trust.Change) { c.Authority.Coordinators[0].Key = trust.GenerateKey(b.Entropy).Public() })
		},
		"relay": func(b branch) trust.Update {
			hub := b.Credential(b.Enrol(0, "dc", 1)[0])
			return b.Set(func(s *trust.Settings) {
				s.Relays = []trust.Relay{{Machine: hub.Target(), Addresses: []netip.AddrPort{hub.Address}}}
			})
		},
	} {
		live, lost := parted()
		live.NewMachine("dc") // the branches now draw different keys
		lost.Commit(add(lost))
		if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) == 0 {
			t.Errorf("%s: approvers are asked for nothing", name)
		}
		live.Commit(add(live))
		if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != 0 {
			t.Errorf("%s: after the repeat they are asked for %q", name, got)
		}
	}
}

func TestALostCorrectionOfACutOffMustBeRepeated(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.Enrol(0, "oslo", 1)
		b.Commit(b.Remove(0, 1, 2, true))
	}
	live.BeginRun("restored")
	lost.Commit(lost.Remove(0, 1, 1, true))
	if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != 1 {
		t.Errorf("approvers are asked for %q", got)
	}
}

func TestALostMoveOfACutOffToALaterHeightMustBeRepeated(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.Enrol(0, "oslo", 1)
		b.Commit(b.Remove(0, 1, 1, true))
	}
	live.BeginRun("restored")
	lost.Commit(lost.Remove(0, 1, 2, true))
	if got := Unrepeated(&live.State.Trail, &lost.State.Trail); !slices.Equal(got, []string{"move the cut-off of signer signer-0 to height 2"}) {
		t.Errorf("approvers are asked for %q", got)
	}
	live.Commit(live.Remove(0, 1, 2, true))
	if got := Unrepeated(&live.State.Trail, &lost.State.Trail); got != nil {
		t.Errorf("once it is repeated, approvers are asked for %q", got)
	}
}

func TestALaterCutOffDoesNotKeepAnEarlierOne(t *testing.T) {
	live, lost := parted()
	lost.Commit(lost.Remove(0, 1, 1, true))
	live.Commit(live.Remove(0, 1, live.State.Height(), false))
	if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != 1 {
		t.Errorf("approvers are asked for %q", got)
	}
}

func TestOnlyARemovalAsStolenRepeatsALostOne(t *testing.T) {
	for _, commonRun := range []bool{true, false} {
		var live, lost branch
		for _, b := range []*branch{&live, &lost} {
			b.Network = trusttest.New(1, 5)
			if commonRun {
				b.BeginRun("founding")
			}
			b.Enrol(0, "oslo", 1)
		}
		fork := live.State.Height()
		lost.BeginRun("upgraded")
		lost.Commit()
		lost.Commit(lost.Remove(0, 1, lost.State.Height(), true))
		live.BeginRun("restored")
		live.Enrol(0, "rome", 1) // the thief's machine
		for _, step := range []struct {
			cutOff uint64
			stolen bool
			asked  int
		}{{fork + 2, false, 1}, {fork + 2, true, 1}, {fork, true, 0}} {
			live.Commit(live.Remove(0, 1, step.cutOff, step.stolen))
			if got := Unrepeated(&live.State.Trail, &lost.State.Trail); len(got) != step.asked {
				t.Errorf("with a common run: %t; after %+v approvers are asked for %q", commonRun, step, got)
			}
		}
	}
}
