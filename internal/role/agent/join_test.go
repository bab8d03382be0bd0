package agent_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

func (f *fleet) joined(m *machine) (err error) {
	f.Helper()
	done := false
	m.Joined(func(_ agent.Admission, cause error) { done, err = true, cause })
	f.await(10*time.Second, "an answer to a join", func() bool { return done })
	return err
}

func TestJoinFindsItsOwnAddressAndLeaves(t *testing.T) {
	f := newFleet(t, 1, 1)
	token := f.token(2)
	m := f.newcomer(token, "Laptop")
	m.config.Address = netip.AddrPortFrom(netip.Addr{}, m.node.Address().Port())
	m.node.Restart()
	must(f.joined(m))
	first := m.Status().Credential
	if first.Address != m.node.Address() || first.Depot != "north" {
		t.Fatalf("joined as %+v", first)
	}
	var found *trust.Credential
	f.machines[0].Find("laptop", func(k *trust.Credential, _ error) { found = k })
	f.await(time.Second, "the name", func() bool { return found != nil && *found == *first })
	f.talk(f.machines[0], m)
	if err := agent.Enrol(m.disk, agent.Enrolment{Token: token, Name: "again"}); !errors.Is(err, agent.ErrJoined) {
		t.Fatalf("enrolling twice: %v", err)
	}

	left := errors.New("not yet")
	m.Leave(func(err error) { left = err })
	f.await(time.Second, "leaving", func() bool { return left == nil })
	m.powerCycle()
	f.mute(f.machines[0], m)

	m.node.Crash()
	must(agent.Enrol(m.disk, agent.Enrolment{Token: token, Name: "Laptop"}))
	m.reported = 0 // it is a new machine
	m.node.Restart()
	if must(f.joined(m)); m.Status().Identity == first.Identity {
		t.Fatal("a departed identity was used again")
	}
}

func TestRefusedJoinSaysWhyAndWorksWithAnotherToken(t *testing.T) {
	f := newFleet(t, 2, 0)
	token := f.token(1)
	first, second := f.newcomer(token, "first"), f.newcomer(token, "second")
	first.node.Restart()
	must(f.joined(first))
	second.node.Restart()
	if err := f.joined(second); !errors.Is(err, trust.ErrTokenUsedUp) {
		t.Fatalf("got %v", err)
	}
	identity := second.Status().Identity
	second.node.Crash()
	must(agent.Enrol(second.disk, agent.Enrolment{Token: f.token(1), Name: "second"}))
	second.node.Restart()
	if must(f.joined(second)); second.Status().Identity != identity {
		t.Fatal("the identity changed")
	}
}

func TestMachineWithoutATokenWaitsToBeAdmittedByHand(t *testing.T) {
	f := newFleet(t, 6, 1)
	m := f.add(disktest.NewMemory(), netip.AddrPort{})
	apply := func() trust.Application {
		return trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "by-hand", "north", m.node.Address(), f.net.Entropy))
	}
	application := apply()
	if m.disk.Crash(); apply() != application {
		t.Fatal("the second application differs")
	}
	m.node.Restart()
	f.mute(m, f.machines[0])
	f.commit(f.net.Admit(0, &trusttest.Machine{Application: application}))
	must(f.joined(m))
	f.talk(m, f.machines[0])
}

// The machine is admitted below the pin of its second token, so nothing but the
// pin keeps it from acting on the old head that it is offered.
func TestNoTrafficBelowThePin(t *testing.T) {
	f := newFleet(t, 3, 1)
	m := f.newcomer(f.token(1), "new")
	m.node.Restart()
	f.world.RunUntil(time.Second, func() bool { return f.net.State.Summary.Machines == 2 })
	m.node.Crash()
	f.withholding = true
	f.churn(3)
	must(agent.Enrol(m.disk, agent.Enrolment{Token: f.token(1), Name: "new"}))
	m.node.Restart()
	f.mute(m, f.machines[0])
	if s := m.Status(); s.Standing != agent.StandingJoining || s.Head != f.served.Head() {
		t.Fatalf("status: %+v", s)
	}
	f.withholding = false
	f.publish()
	must(f.joined(m))
}

func TestRemovedSignersCannotStrandANewMachine(t *testing.T) {
	f := newFleet(t, 4, 0)
	honest := f.net
	f.commit(f.net.Remove(0, 1, 0, false))
	m := f.newcomer(f.token(1), "new")

	// The genesis's signers seal a longer history without that removal.
	f.replica.Crash()
	f.net = trusttest.New(4, 4, func(a *trust.Authority) { a.Coordinators = a.Coordinators[:1] })
	f.served = f.net.Begin()
	f.churn(20)
	f.replica.Restart()
	m.node.Restart()
	f.world.Run(10 * time.Second)
	if s := m.Status(); s.Head.Height != 0 || s.NoTraffic == nil {
		t.Fatalf("status: %+v", s)
	}

	f.replica.Crash()
	f.net, f.served = honest, honest.State
	f.replica.Restart()
	f.awaitHead(m)
}

func TestC14ImageGivesEachBootItsOwnIdentity(t *testing.T) {
	f := newFleet(t, 5, 0)
	image := f.newcomer(f.token(2), "till").disk
	must(agent.Enrol(image, agent.Enrolment{Token: f.token(2), Name: "till", UniqueName: true}))
	a, b := f.add(image.Clone(), netip.AddrPort{}), f.add(image.Clone(), netip.AddrPort{})
	a.node.Restart()
	b.node.Restart()
	f.awaitHead(a, b)
	f.talk(a, b)
}
