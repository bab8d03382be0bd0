package fleet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer/admit"
)

// direct plays a script on a founding's whole cast, once for each seed. All the checks of
// a random run apply throughout, and the fleet must recover at the end.
func direct(t *testing.T, founded func() *founding, script func(*fleet)) {
	t.Parallel()
	from, count, log := *first, *cases, io.Writer(nil)
	if *replay != 0 {
		from, count, log = *replay, 1, os.Stdout
	}
	for seed := from; seed < from+count; seed++ {
		directSeed(t, seed, log, founded, script)
	}
}

func directSeed(t *testing.T, seed uint64, log io.Writer, founded func() *founding, script func(*fleet)) {
	result := stage(seed, log, func(f *fleet) { f.populate(founded(), len(founded().cast)) }, func(f *fleet) {
		for _, m := range f.machines {
			m.direct = false
			m.Restart()
		}
		f.run(3 * time.Second)
		script(f)
	})
	if result.Err != nil {
		t.Errorf("-replay %d: %v", seed, result.Err)
	}
}

// variants runs a script in each of two or more ways.
func variants(t *testing.T, founded func() *founding, names []string, script func(f *fleet, variant string)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) { direct(t, founded, func(f *fleet) { script(f, name) }) })
	}
}

func (f *fleet) require(holds bool, format string, args ...any) {
	if !holds {
		f.fail(format, args...)
	}
}

// island leaves some machines with only each other, and later strangers.
func (f *fleet) island(machines ...*machine) {
	f.Isolate(nodesOf(machines)...)
	f.repairs = append(f.repairs, &repair{f.Heal})
}

func (f *fleet) logRests() bool {
	f.require(f.RunUntil(deadline, f.mayLeap), "the log does not come to rest")
	return !f.failed()
}

func (f *fleet) leapAtRest(write func()) {
	if f.logRests() {
		f.leap(write)
	}
}

func (f *fleet) extendAtRest(write func()) {
	if f.logRests() {
		f.extend(write)
	}
}

func (f *fleet) reboot(machines ...*machine) {
	for _, m := range machines {
		m.cutPower()
		m.Restart()
	}
}

// mustTalk requires an answer to traffic from the first machine of each pair to the second.
func (f *fleet) mustTalk(property string, machines ...*machine) {
	f.within(talkTime, property, func() (err error) {
		for i, from := range machines {
			for _, to := range machines[i+1:] {
				if !f.send(from, to) {
					err = fmt.Errorf("%s cannot talk to %s", describe(from), describe(to))
				}
			}
		}
		return err
	})
}

// mustRefuse has two machines want each other for a while, and the first never let the second in.
func (f *fleet) mustRefuse(property string, m, out *machine) {
	slot := out.slot()
	for end := f.Elapsed() + talkTime; f.Elapsed() < end && !f.failed(); {
		f.send(m, out)
		f.send(out, m)
		f.require(!f.RunUntil(poll, func() bool { return m.passes(slot) }), "%s: %s lets %s in", property, describe(m), out.Name)
	}
}

func (m *machine) slot() uint32 { return m.tunnel.own.Slot }

func (m *machine) passes(slot uint32) bool {
	_, live := m.tunnel.peers[slot]
	return live
}

// mustKnow keeps a script from passing because its news never arrived.
func (f *fleet) mustKnow(m *machine, slot uint32, height uint64) {
	f.within(talkTime, "the script", func() error {
		if at := m.agent.Head().At(slot).Height(); at < height {
			return fmt.Errorf("%s knows slot %d at height %d, and not at %d", describe(m), slot, at, height)
		}
		return nil
	})
}

// showBare has an outsider show machines the newest head without a page, and requires them to take it.
func (f *fleet) showBare(machines ...*machine) {
	for _, m := range machines {
		f.show(m, f.network.State)
	}
	f.run(2 * time.Second)
	for _, m := range machines {
		f.require(m.agent.Head().Height() == f.network.State.Height(), "the script: %s did not take the head", describe(m))
	}
}

// showPages gives a machine traffic for some slots, so that it asks an outsider for their newest pages.
func (f *fleet) showPages(m *machine, slots ...uint32) {
	for _, slot := range slots {
		m.tunnel.events.Need(trust.HostAddress(f.network.State.Roster.Entry(slot).HostIn(slot)))
	}
	f.show(m, f.network.State, slots...)
	for _, slot := range slots {
		f.mustKnow(m, slot, f.network.State.Height())
	}
}

// deny hands machines an honest denial that no signer has sent.
func (f *fleet) deny(d trust.Denial, machines ...*machine) {
	var named []trust.Ref
	switch d := d.(type) {
	case *trust.Hold:
		named = append(named, d.Machine)
	case *trust.Order:
		for item := range d.Revocation.Machines {
			named = append(named, d.Revocation.Ref(item))
		}
	case *trust.Removal:
		for _, id := range d.Change.Burn {
			f.released[id] = true
		}
	}
	for _, m := range f.machines {
		if own := m.tunnel.own; own != nil && slices.ContainsFunc(named, func(r trust.Ref) bool { return r.Names(own.Target()) }) {
			m.doomed = true
			if h, isHold := d.(*trust.Hold); isHold {
				f.honestlyDenied[denier{h.Signer, own.Target()}] = true
			}
		}
	}
	for _, m := range machines {
		err := m.agent.Deny(d)
		f.require(err == nil, "%s refuses a denial: %v", m.Name, err)
	}
}

// order returns the approved revocation of some machines, which must be in rising order of their slots.
func (f *fleet) order(targets ...trust.Target) *trust.Order {
	return f.network.Denial(f.network.Approved(trust.NewRevocation(targets))).(*trust.Order)
}

func (m *machine) blocks(target trust.Target) bool { return m.agent.Blocklist().Blocks(target) }

// mustRotate requires a machine to switch to a new key.
func (f *fleet) mustRotate(m *machine) {
	old := m.tunnel.key
	f.rotateOn(m)
	f.await("V5", func() error {
		if m.tunnel.key == old || m.agent.Status().Rotating {
			return fmt.Errorf("%s has not switched keys", describe(m))
		}
		return nil
	})
}

// mustJoin adds a newcomer, and waits until it has its credential.
func (f *fleet) mustJoin(before func(*machine)) *machine {
	s := f.signers[1]
	var issued []*trust.Token
	failure, asking := errors.New("no token was asked for"), false
	f.await("progress", func() error {
		if failure != nil && !asking {
			asking = true
			s.signer.Book().IssueTokens([]admit.TokenSpec{{Uses: 1, Lifetime: year}}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
				issued, failure, asking = tokens, err, false
			})
		}
		return failure
	})
	f.addJoiner(issued[0], s)
	m := f.machines[len(f.machines)-1]
	before(m)
	f.await("progress", func() error {
		if m.tunnel.own == nil || m.agent.Status().Standing == agent.StandingJoining {
			return fmt.Errorf("%s has not joined", describe(m))
		}
		return nil
	})
	return m
}
