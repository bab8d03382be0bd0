package fleet

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

var returns = flag.Uint64("returns", 40, "how many seeds suspend, resume, revoke and reinstate amid faults")

// The judge holds every machine to P1 throughout. At the end operators ask for each machine back, and nobody touches it.
func TestVR1MachinesComeBackAmidFaults(t *testing.T) {
	t.Parallel()
	seeds, log := [2]uint64{*first, *first + *returns}, io.Writer(nil)
	if *replay != 0 {
		seeds, log = [2]uint64{*replay, *replay + 1}, os.Stdout
	}
	for seed := seeds[0]; seed < seeds[1]; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := play(seed, log, (*fleet).stormOfReturns).Err; err != nil {
				t.Errorf("-replay %d: %v", seed, err)
			}
		})
	}
}

func (f *fleet) stormOfReturns() {
	const end = 10 * time.Second
	f.await("progress", f.recovered)
	f.repeat(end, 300*time.Millisecond, []action{
		{4, (*fleet).rotate}, {8, (*fleet).talk}, {3, (*fleet).suspend}, {2, (*fleet).revoke}, {1, (*fleet).replaceSecret}, {1, (*fleet).backUp},
		{6, func(f *fleet) { f.askBack(pick(f, f.machines[2:])) }},
	})
	f.repeat(end, time.Second, some(f, faults))
	f.run(end)
	f.repairAll()
	f.await("progress", f.recovered)

	// A machine on an old disk may lack its key, or take itself for a clone.
	expected := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.restored || m.alarmed })
	f.await("VR1", func() (err error) {
		for _, m := range expected {
			if slot, in := f.newest().find(m.Key); !in || !f.newest().trusts(slot, m.tunnel.key) {
				err = fmt.Errorf("%s is not back", describe(m))
				f.askBack(m)
				f.run(time.Second)
			}
		}
		return err
	})
	f.awaitTraffic(expected)
}

func (f *fleet) suspend() {
	if s := pick(f, f.signers); running(s.Node) {
		if m := f.doom(); m != nil {
			f.note("suspend", "%s by %s", m.Name, s.Name)
			target := m.tunnel.own.Target()
			s.signer.Suspend([]trust.Target{target}, signer.Motive{}, f.standings(s, target, true))
		}
	}
}

// standings is receipts for a suspension or a resumption. One that had nothing to do names no update, but a head that shows why.
func (f *fleet) standings(s *server, machine trust.Target, suspended bool) func(ledger.Receipt, error) {
	judge := f.receipts(s)
	return func(receipt ledger.Receipt, err error) {
		if receipt.Update != (trust.Hash{}) {
			judge(receipt, err)
		} else if err == nil && f.checkHead(s.Name, receipt.Head) {
			o, in := f.truthAt(receipt.Head.Height).slots[machine.Slot]
			f.require(!in || o.admitted != machine.Admitted || o.suspended == suspended, "VR1: %s has nothing to do for slot %d, whose suspension is %t", s.Name, machine.Slot, o.suspended)
		}
	}
}

// askBack has any signer resume or reinstate a machine, by itself if it may.
func (f *fleet) askBack(m *machine) {
	s, t := pick(f, f.signers), f.newest()
	slot, in := t.find(m.Key)
	switch revoked, wasRevoked := t.revoked[m.Key]; {
	case !running(s.Node):
	case in && t.slots[slot].suspended:
		machines := []trust.Target{t.target(slot)}
		f.note("resume", "%s by %s", m.Name, s.Name)
		s.signer.Resume(machines, signer.Motive{}, func(receipt ledger.Receipt, err error) {
			if f.standings(s, machines[0], false)(receipt, err); err != nil {
				f.After(0, func() { f.proposeDraft(s, signer.Draft{Resume: machines}) })
			}
		})
	case !in && wasRevoked:
		f.proposeDraft(s, signer.Draft{Reinstate: []trust.Target{revoked}})
	}
}
