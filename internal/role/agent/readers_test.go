package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access/accesstest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// snoop has a key ask a machine everything, and leaves the links open.
func (f *fleet) snoop(at *machine, key trust.PublicKey, first wire.Message) *accesstest.Snoop {
	s := new(accesstest.Snoop)
	f.world.Add("snoop", f.spareAddress(), key, func(env node.Env) error {
		s.Ask(env, at.node.Address().String(), first, accesstest.Questions(at.Status().Credential, f.net.State.Height()))
		return nil
	})
	f.world.Run(2 * time.Second)
	return s
}

func (f *fleet) credentials() []*trust.Credential {
	return slices.Collect(f.net.Directory.Credentials())
}

func introduction(credentials ...trust.Credential) wire.Message {
	return &wire.Introduce{Credentials: credentials}
}

func TestAMachineTellsOutsidersNothingOfTheRoster(t *testing.T) {
	f := newFleet(t, 1, 4)
	m, former := f.machines[0], f.net.Enrol(1, "north", 1)[0]
	ended, copied := *f.net.Credential(former), *f.machines[1].Status().Credential
	f.commit(f.net.Revoke(1, former))
	f.awaitHead(f.machines...)
	moved := ended // its signatures still verify
	moved.Slot, moved.Admitted = copied.Slot, copied.Admitted
	stranger := trust.PublicKey{7}
	for name, outsider := range map[string]struct {
		key   trust.PublicKey
		first wire.Message
	}{
		"a stranger":                           {stranger, nil},
		"an applicant":                         {stranger, introduction()},
		"a stranger with a copied credential":  {stranger, introduction(copied)},
		"a stranger that names itself a guest": {stranger, &wire.Guests{Keys: []trust.PublicKey{stranger}}},
		"a former machine":                     {ended.Identity, introduction(ended)},
		"a former machine that greets":         {ended.Identity, &wire.Hello{Credential: ended, TunnelPort: 1}},
		"a former machine in another's slot":   {ended.Identity, introduction(moved)},
	} {
		s := f.snoop(m, outsider.key, outsider.first)
		f.rotate(f.machines[2])
		f.world.Run(5 * time.Second)
		if leaks := slices.Concat(s.Names(f.credentials()...), s.Places(f.credentials()...)); len(leaks) > 0 {
			t.Errorf("%s is sent %v", name, leaks)
		}
	}
	if s := f.snoop(m, ended.Identity, introduction(ended)); len(accesstest.Heard[*wire.Outside](s)) == 0 {
		t.Error("a former machine gets no headers")
	}
	if s := f.snoop(m, copied.Identity, introduction(copied)); len(s.Names(f.credentials()...)) == 0 || len(s.Places(f.credentials()...)) == 0 {
		t.Error("the same questions bring a member nothing")
	}
}

func TestAFormerMachineThatPosesAsNewerLearnsOnlyWhomItCalled(t *testing.T) {
	f := newFleet(t, 1, 3)
	former := f.net.Enrol(1, "north", 1)[0]
	posed := *f.net.Credential(former)
	f.commit(f.net.Revoke(1, former))
	f.awaitHead(f.machines...)
	posed.Admitted, posed.Vouched = 1000, 1000
	s, others := f.snoop(f.machines[0], posed.Identity, introduction(posed)), f.credentials()[1:]
	if leaks := slices.Concat(s.Names(others...), s.Places(others...)); len(leaks) > 0 {
		t.Errorf("it is sent %v", leaks)
	}
}

func TestARevokedReaderGetsNothingAfterTheBlockThatEndsIt(t *testing.T) {
	f := newFleet(t, 1, 2)
	reader := f.net.Enrol(1, "north", 1)[0]
	f.publish()
	f.awaitHead(f.machines...)
	s := new(accesstest.Snoop)
	var link node.Link
	f.world.Add("reader", f.spareAddress(), reader.Identity.Public(), func(env node.Env) error {
		link = env.Dial(f.machines[0].node.Address().String(), trust.PublicKey{}, s)
		node.Send(link, introduction(*f.net.Credential(reader)))
		node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: f.net.State.Height()}, Follow: 1})
		return nil
	})
	f.world.Run(time.Second)
	f.commit(f.net.Rotate(reader)) // which does not end its right
	f.commit(f.net.Revoke(1, reader))
	f.world.Run(time.Second)
	pushed := accesstest.Heard[*wire.Blocks](s)
	if len(pushed) == 0 || !slices.ContainsFunc(pushed[len(pushed)-1].Blocks, func(b trust.SealedBlock) bool { return b.Head() == f.net.State.Head() }) {
		t.Fatal("it was not sent its revocation")
	}
	s.Heard = nil
	f.enrol(1, "north", 1)
	for _, question := range accesstest.Questions(f.machines[0].Status().Credential, f.net.State.Height()) {
		node.Send(link, question)
	}
	f.world.Run(5 * time.Second)
	if leaks := slices.Concat(s.Names(f.credentials()...), s.Places(f.credentials()...)); len(leaks) > 0 {
		t.Errorf("its open link still brings %v", leaks)
	}
}

func TestAMachineHangsUpOnAFollowerThatShowsNothing(t *testing.T) {
	f := newFleet(t, 1, 2)
	s := new(accesstest.Snoop)
	f.world.Add("follower", f.spareAddress(), f.machines[1].node.Key, func(env node.Env) error {
		node.Send(env.Dial(f.machines[0].node.Address().String(), trust.PublicKey{}, s), &wire.Have{Follow: 4})
		return nil
	})
	if f.world.Run(100 * time.Millisecond); s.Ended != 1 || len(s.Heard) > 0 {
		t.Errorf("%d links ended, after %d messages", s.Ended, len(s.Heard))
	}
}

// An agent of 0.5.0 shows only the credential that it has, and only when it greets.
func TestAGreetingIsEnoughToFetchARotationThatWasMissed(t *testing.T) {
	f := newFleet(t, 1, 2)
	caller := f.net.Enrol(1, "north", 1)[0]
	before, height := *f.net.Credential(caller), f.net.State.Height()
	f.commit(f.net.Rotate(caller))
	f.awaitHead(f.machines...)
	s := new(accesstest.Snoop)
	f.world.Add("caller", f.spareAddress(), before.Identity, func(env node.Env) error {
		link := env.Dial(f.machines[0].node.Address().String(), trust.PublicKey{}, s)
		node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: height}})
		node.Send(link, &wire.Hello{Credential: before, Height: height, TunnelPort: 1})
		node.Send(link, &wire.Pull{After: height})
		return nil
	})
	if f.world.Run(time.Second); len(accesstest.Heard[*wire.Have](s)) == 0 || len(s.Names(f.net.Credential(caller))) == 0 {
		t.Errorf("it gets only %v", s.Heard)
	}
}

// In each case one machine is away while the log moves on, and then the two are alone. Either may be the one that dials.
func TestMembersCatchUpFromEachOtherWithNoServer(t *testing.T) {
	t.Parallel()
	newSigner := func(f *fleet) trust.SignerID {
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
		return trust.SignerID(len(f.net.Signers) - 1)
	}
	for name, meanwhile := range map[string]func(f *fleet, away *machine) (other *machine){
		"far behind": func(f *fleet, _ *machine) *machine {
			f.churn(400)
			return f.machines[1]
		},
		"the other has rotated": func(f *fleet, _ *machine) *machine {
			f.rotate(f.machines[1])
			return f.machines[1]
		},
		"the other is newer": func(f *fleet, _ *machine) *machine { return f.enrol(1, "north", 1)[0] },
		"the other and its voucher are newer": func(f *fleet, _ *machine) *machine {
			return f.enrol(newSigner(f), "north", 1)[0]
		},
		"its rotation is sealed and long past": func(f *fleet, away *machine) *machine {
			f.holding = true
			away.node.Restart()
			away.Rotate(func(agent.Rotation, error) {})
			f.await(10*time.Second, "a submission", func() bool { return len(f.held) > 0 })
			away.node.PowerOff()
			f.commit(f.held[0])
			f.churn(400)
			return f.machines[1]
		},
		"it is cut off and vouched for again": func(f *fleet, away *machine) *machine {
			f.commit(f.net.Remove(0, 1, 0, true))
			f.commit(f.net.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{f.net.Revouch(1, away.keys), f.net.Revouch(1, f.machines[1].keys)}}))
			return f.machines[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				f := newFleetOf(t, seed, 5, 2)
				away := f.machines[0]
				away.node.PowerOff()
				other := meanwhile(f, away)
				f.awaitHead(other)
				if f.replica.PowerOff(); other != f.machines[1] {
					f.machines[1].node.PowerOff()
				}
				if away.node.Restart(); seed%2 == 0 && other == f.machines[1] {
					f.talk(away, other)
				} else {
					f.talk(other, away)
				}
				f.awaitHead(away)
			}
		})
	}
}

func TestAMachineThatIsCutOffStillFollowsTheLog(t *testing.T) {
	f := newFleetOf(t, 1, 5, 2)
	late := f.enrol(2, "north", 1)[0]
	f.commit(f.net.Remove(2, 1, 0, true))
	late.node.PowerOff()
	f.net.Enrol(1, "south", 1)
	f.publish()
	f.awaitHead(f.machines[:2]...)
	f.replica.PowerOff()
	late.node.Restart()
	f.await(10*time.Second, "the newest head", func() bool { return late.Status().Head == f.net.State.Head() })
}

func TestOnlyAPageThatShowsItGoneMakesAMachineDepart(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	f.withholding = true
	tell := func(page bool) {
		outside := &wire.Outside{Checkpoints: f.net.State.Proof()}
		if page {
			outside.Page = new(f.net.State.Known.Prove([]roster.Want{{}}))
		}
		f.world.Add("teller", f.spareAddress(), trust.PublicKey{7}, func(env node.Env) error {
			node.Send(env.Dial(m.node.Address().String(), trust.PublicKey{}, new(accesstest.Snoop)), outside)
			return nil
		})
		f.world.Run(time.Second)
	}
	f.commit(f.net.Rotate(f.machines[1].keys))
	tell(true)
	f.commit(f.net.Revoke(1, m.keys))
	if tell(false); !m.is(agent.StandingMember) {
		t.Fatal("it departed without a proof")
	}
	if tell(true); !m.is(agent.StandingDeparted) {
		t.Fatal("it has not departed")
	}
	m.powerCycle()
	if f.world.Run(time.Minute); !m.is(agent.StandingDeparted) || m.Status().Rotating || m.Status().Relay.Source != "" {
		t.Fatalf("after a restart: %+v", m.Status())
	}
}

func TestANewcomerDoesNotWaitForTheNextWave(t *testing.T) {
	f := newFleet(t, 1, 3)
	far := f.enrol(1, "south", 1)[0]
	f.world.Run(5 * time.Second)
	f.commit(f.net.Rotate(f.net.Enrol(1, "elsewhere", 1)[0])) // starts a wave
	m, began := f.newcomer(f.token(1), "laptop"), f.world.Elapsed()
	m.node.Restart()
	must(f.joined(m))
	if took := f.world.Elapsed() - began; took > 300*time.Millisecond || m.Status().Relay.FromReplica || far.atHead() {
		t.Errorf("it joined in %v by %+v, and another depot is at %d of %d", took, m.Status().Relay, far.Status().Head.Height, f.net.State.Height())
	}
}

func TestAnOldProofMakesNoFormerMachineAReader(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, former := f.machines[2], f.net.Enrol(1, "elsewhere", 1)[0]
	ended, before := *f.net.Credential(former), f.net.State
	f.leap(f.net.Revoke(1, former))
	f.awaitHead(m)
	f.rotate(m) // which notes that head beside its keys
	f.cutOff()
	for _, off := range f.machines {
		off.node.PowerOff()
	}
	m.empty()
	other, s := f.net.Credential(f.machines[0].keys), new(accesstest.Snoop)
	f.show(m, m.slot(), other.Slot)
	f.world.Add("former", f.spareAddress(), ended.Identity, func(env node.Env) error {
		link := env.Dial(m.node.Address().String(), trust.PublicKey{}, &quiet{})
		node.Send(link, &wire.Hello{Credential: ended, TunnelPort: 1})
		node.Send(link, &wire.Front{Checkpoints: before.Proof(), Proof: before.Prove(ended.Slot, 0).Proof})
		env.After(time.Second, func() {
			s.Ask(env, m.node.Address().String(), introduction(ended), accesstest.Questions(other, before.Height()))
		})
		return nil
	})
	if f.world.Run(3 * time.Second); !m.Head().Shows(other) || len(s.Places(other)) > 0 {
		t.Errorf("the machine lacks the other's page, or sends it in %v", s.Places(other))
	}
}
