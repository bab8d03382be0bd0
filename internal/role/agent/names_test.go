package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func (f *fleet) find(m *machine, name string) (found *trust.Credential, err error) {
	f.Helper()
	m.Find(name, func(k *trust.Credential, cause error) { found, err = k, cause })
	f.await(10*time.Second, "an answer about "+name, func() bool { return found != nil || err != nil })
	return found, err
}

func TestANameThatHasWorkedNeedsNoReplica(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, server := f.machines[0], f.machines[1]
	name := server.keys.Application.Name
	if _, err := f.find(m, name); err != nil {
		t.Fatal(err)
	}
	f.rotate(server)
	f.world.Run(5 * time.Second)
	f.tamper = func(*trust.Credential) *trust.Credential { return nil }
	m.powerCycle()
	server.powerCycle()
	if found, err := f.find(m, name); err != nil || *found != *server.Status().Credential {
		t.Fatalf("with replicas that know no name: %v, %v", found, err)
	}
	f.commit(f.net.Revoke(0, server.keys))
	f.awaitHead(m)
	if found, err := f.find(m, name); err == nil {
		t.Fatalf("the name of a revoked machine led to %v", found)
	}
}

func TestOneFalseAnswerDoesNotHideAName(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.falseRefusals = 1
	for _, name := range []string{f.machines[1].Status().Credential.Name, "nobody"} {
		var answers []error
		f.machines[0].Find(name, func(_ *trust.Credential, err error) { answers = append(answers, err) })
		if f.world.Run(time.Second); len(answers) != 1 || (answers[0] != nil) != (name == "nobody") {
			t.Fatalf("%s: %v", name, answers)
		}
	}
}

func TestANameNeverUsedIsFoundWithoutTheCoordinator(t *testing.T) {
	for _, lying := range []bool{false, true} {
		f := newFleet(t, 1, 0)
		for range 4 { // with 600 slots the names come in two shares
			var departures []trust.Update
			for _, gone := range f.net.Enrol(0, "gone", 150) {
				departures = append(departures, f.net.Leave(gone))
			}
			f.net.Commit(departures...)
		}
		witnesses := f.enrol(0, "north", 12)
		servers := f.enrol(0, "south", 4)
		f.awaitHead(f.machines...)
		f.world.Run(10 * time.Minute)
		m := f.enrol(0, "west", 1)[0] // has seen no name in a block
		f.awaitHead(f.machines...)
		if f.tamper = func(*trust.Credential) *trust.Credential { return nil }; !lying {
			f.replica.PowerOff()
		}
		for _, witness := range witnesses {
			witness.powerCycle()
		}
		for _, server := range servers {
			want := server.Status().Credential
			if found, err := f.find(m, want.Name); err != nil || *found != *want {
				t.Fatalf("with a lying coordinator: %t; %s: %v", lying, want.Name, err)
			}
		}
	}
}

func TestTheRosterGivesANameWhenNobodyElseAnswers(t *testing.T) {
	f := newFleet(t, 1, 3)
	sought := f.machines[1].Status().Credential
	f.replica.PowerOff()
	f.world.Intercept = func(_, _ *sim.Node, message wire.Message) bool {
		_, answers := message.(*wire.NameAt)
		return !answers
	}
	if found, err := f.find(f.machines[0], sought.Name); err != nil || *found != *sought {
		t.Fatalf("it found %v: %v", found, err)
	}
}

func TestAFalseSlotForANameLeadsNowhere(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, sought, other := f.machines[0], f.machines[1].Status().Credential, f.machines[2].Status().Credential
	f.replica.PowerOff()
	lies := 0
	f.world.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
		if at, ok := message.(*wire.NameAt); ok {
			at.Slot, lies = other.Slot, lies+1
			return true
		}
		return from != f.machines[1].node // so that the roster's slot leads nowhere, and only the false one answers
	}
	if found, err := f.find(m, sought.Name); err == nil || lies == 0 {
		t.Fatalf("after %d lies it found %v", lies, found)
	}
}
