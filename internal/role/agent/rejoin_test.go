package agent_test

import (
	"errors"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// admittedUnawares returns a machine that lost power just as its admission was sealed.
func (f *fleet) admittedUnawares() (*machine, *trust.Credential) {
	m, before := f.newcomer(f.token(5), "till"), f.net.State.Summary.Machines
	m.node.Restart()
	f.world.RunUntil(time.Second, func() bool { return f.net.State.Summary.Machines > before })
	m.node.PowerOff()
	m.disk.Crash()
	return m, f.net.Directory.ByName("till")
}

func (f *fleet) endedBy(signer int, identity trust.PublicKey) func(*trust.JoinRequest) *wire.Ended {
	key := f.net.Signers[signer].Signing
	return func(*trust.JoinRequest) *wire.Ended {
		return &wire.Ended{Issuer: key.Public(), Signature: key.Sign(wire.EndedStatement(f.net.ID, identity))}
	}
}

func (f *fleet) enrolAgain(m *machine) {
	m.node.Crash()
	must(agent.Enrol(m.disk, agent.Enrolment{Token: f.token(1), Name: "till"}))
	m.reported = 0
	m.node.Restart()
}

func TestAMachineRevokedInMidJoinStaysOutUntilItIsGivenAToken(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, 1)
		m, first := f.admittedUnawares()
		f.commit(f.net.Deny(0, first.Target()).(*trust.Hold).Update(nil))
		f.ended = f.endedBy(1, first.Identity)
		m.node.Restart()
		if err := f.joined(m); !errors.Is(err, agent.ErrDeparted) {
			t.Fatalf("got %v", err)
		}
		for range 2 {
			if f.world.Run(time.Minute); !m.is(agent.StandingDeparted) || f.net.State.Summary.Admissions != 2 {
				t.Fatalf("%d admissions, and %+v", f.net.State.Summary.Admissions, m.Status())
			}
			m.powerCycle()
		}
		f.enrolAgain(m)
		must(f.joined(m))
		f.talk(m, f.machines[0])
	}
}

func TestOnlyTheIssuersWordOnItsOwnIdentityEndsAJoin(t *testing.T) {
	for name, lie := range map[string]func(*fleet, trust.PublicKey) func(*trust.JoinRequest) *wire.Ended{
		"another signer": func(f *fleet, own trust.PublicKey) func(*trust.JoinRequest) *wire.Ended { return f.endedBy(2, own) },
		"another identity": func(f *fleet, _ trust.PublicKey) func(*trust.JoinRequest) *wire.Ended {
			return f.endedBy(1, trust.PublicKey{9})
		},
	} {
		f := newFleet(t, 1, 1)
		m, first := f.admittedUnawares()
		f.falseRefusals, f.ended = 2, lie(f, first.Identity)
		m.node.Restart()
		if err := f.joined(m); !errors.Is(err, trust.ErrTokenExpired) {
			t.Fatalf("%s: got %v", name, err)
		}
		f.enrolAgain(m)
		if must(f.joined(m)); m.Status().Identity != first.Identity {
			t.Fatalf("%s: the join cost a second identity", name)
		}
	}
}

func TestOnlyACredentialBindsAMachineToANetwork(t *testing.T) {
	wrong, f := newFleet(t, 1, 0), newFleet(t, 2, 1)
	wrong.falseRefusals = 1000
	refused := wrong.newcomer(wrong.token(1), "till")
	if refused.node.Restart(); wrong.joined(refused) == nil {
		t.Fatal("it was not refused")
	}
	m := f.add(refused.disk.Clone(), netip.AddrPort{})
	f.enrolAgain(m)
	must(f.joined(m))
	f.talk(m, f.machines[0])
	if agent.Enrol(m.disk, agent.Enrolment{Token: wrong.token(1), Name: "till"}) == nil || !errors.Is(agent.Abandon(m.disk), agent.ErrJoined) {
		t.Fatal("a member gave up its keys")
	}
	if must(agent.Abandon(refused.disk)); refused.disk.Size() != 0 {
		t.Fatalf("an abandoned join left %d bytes", refused.disk.Size())
	}
}

func TestAMachineFindsItsAdmissionUnderAnyNameThatItAppliedWith(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.add(disktest.NewMemory(), netip.AddrPort{})
	first := trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "tlil", "north", m.node.Address(), f.net.Entropy))
	trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "till", "north", m.node.Address(), f.net.Entropy))
	f.commit(f.net.Admit(0, &trusttest.Machine{Application: first}))
	m.node.Restart()
	must(f.joined(m))
	f.talk(m, f.machines[0])
}

func TestAMachineCutOffInMidJoinSaysSo(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, first := f.admittedUnawares()
	request := f.net.Remove(1, 2, first.Admitted-1, true)
	f.commit(request)
	trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "till", "north", m.node.Address(), f.net.Entropy))
	m.node.Restart()
	if err := f.joined(m); !errors.Is(err, trust.ErrVouchCutOff) {
		t.Fatalf("got %v", err)
	}
}

func TestAMachineConfirmsItsPlaceOnlyIfItPassesTheGateNow(t *testing.T) {
	for want, meanwhile := range map[error]func(*fleet, *machine){
		nil:                  func(f *fleet, _ *machine) { f.churn(300) },
		agent.ErrDeparted:    func(f *fleet, m *machine) { f.commit(f.net.Revoke(0, m.keys)) },
		agent.ErrUnconfirmed: func(f *fleet, _ *machine) { f.replica.Crash() },
		trust.ErrVouchCutOff: func(f *fleet, _ *machine) { f.commit(f.net.Remove(0, 1, 0, true)) },
		trust.ErrDenied: func(f *fleet, m *machine) {
			f.machines[0].deny(f.net.Deny(1, f.net.Credential(m.keys).Target()))
		},
	} {
		for seed := range uint64(4) {
			f := newFleet(t, seed, 4)
			m := f.machines[3]
			m.node.PowerOff()
			meanwhile(f, m)
			f.world.Run(time.Second)
			m.node.Restart()
			var answers []error
			m.Confirm(func(err error) { answers = append(answers, err) })
			if f.world.Run(30 * time.Second); len(answers) != 1 || !errors.Is(answers[0], want) {
				t.Fatalf("seed %d: got %v, and not %v", seed, answers, want)
			}
		}
	}
}

func TestNoCommandPretendsWhileAnAdmissionIsNotStored(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.newcomer(f.token(1), "till")
	m.config.Disk = headless{m.disk}
	m.node.Restart()
	f.await(10*time.Second, "the admission", func() bool { return m.Status().Credential != nil })
	f.world.Run(time.Second)
	var rotated error
	if m.Rotate(func(_ agent.Rotation, err error) { rotated = err }); !errors.Is(rotated, syscall.EIO) || !errors.Is(m.Status().Problem, syscall.EIO) {
		t.Fatalf("rotating gave %v, and status %v", rotated, m.Status().Problem)
	}
	m.Leave(func(err error) { t.Errorf("leaving was answered %v, with the keys on the disk", err) })
	f.await(5*time.Second, "the departure", func() bool { return f.net.Directory.ByName("till") == nil })
	f.mute(m, f.machines[0])
}
