package lab

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
	"meshlock/internal/operator/control"
)

const (
	// plantedIntruders is how many machines a stolen key admits before it is removed.
	plantedIntruders = 4
	// thiefPause is the time between the thief's later attempts.
	thiefPause = 500 * time.Millisecond
)

func (c *conductor) planRemoval(o occasion) error {
	s := c.signers.all[o.Signer]
	if o.Mode == scenario.Retire {
		c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
			fault.Signers = []int{s.index}
			return c.remove(ctx, s, fault.Start, control.Removal{Signer: s.name})
		})
		return nil
	}
	// The last newcomer is legitimate, and will need a new vouch.
	newcomers := make([]*machine, plantedIntruders+1)
	for i := range newcomers {
		var err error
		if newcomers[i], err = c.newcomerAnywhere(o.random); err != nil {
			return err
		}
	}
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Signers = []int{s.index}
		return c.removeStolen(ctx, o, s, newcomers)
	})
	return nil
}

// removeStolen plays first the thief, then the operator who finds out, and then the thief again.
func (c *conductor) removeStolen(ctx context.Context, o occasion, s *signer, newcomers []*machine) error {
	intruders := newcomers[:plantedIntruders]
	before, err := c.readyStatus(ctx, "finding the cut-off", s.id()) // a wiped signer is at height 0 until then
	if err != nil {
		return err
	}
	due := c.clock.Now()
	planted := make([]worker.Keys, len(intruders))
	err = each(indexes(newcomers), func(i int) (err error) {
		if i == len(intruders) {
			return c.join(ctx, newcomers[i], due, s)
		}
		planted[i], err = c.plant(ctx, s, intruders[i], due)
		return err
	})
	if err != nil {
		return err
	}
	c.signers.stopAdmitting(ctx, s)
	removal := control.Removal{Signer: s.name, Stolen: true, CutOff: &before.Height}
	if err := c.remove(ctx, s, c.clock.Now(), removal); err != nil {
		return err
	}
	c.launch(ctx, func() error { return c.keepTrying(ctx, o, s, intruders, planted) })
	return nil
}

// plant admits an intruder with a signer's key, and returns what the intruder then holds.
func (c *conductor) plant(ctx context.Context, s *signer, m *machine, due record.Time) (worker.Keys, error) {
	name := fmt.Sprint("planted-", m.id)
	keys := c.inventKeys(name, name, m.address)
	e := c.admitByHand(ctx, due, s, keys)
	if err := c.submit(ctx, e); err != nil {
		return keys, err
	}
	admitted, err := c.lookUp(ctx, s, control.Query{Name: name})
	if err != nil || len(admitted) == 0 {
		return keys, cmp.Or(err, fmt.Errorf("%s was admitted, but %s does not list it", name, s.id()))
	}
	c.vouchAs(s, &keys.Credential, admitted[0].Slot, admitted[0].Admitted)
	if keys.Credential.MeshAddress() != admitted[0].MeshIP {
		keys.Credential.Fresh, _ = trust.HostOf(admitted[0].MeshIP)
	}
	return keys, nil
}

func (c *conductor) lookUp(ctx context.Context, s *signer, query control.Query) (found []control.Machine, err error) {
	err = c.insist(ctx, "a look-up", func() (err error) {
		found, err = ask(ctx, c, s.id(), control.MachinesRoute, query)
		return err
	})
	return found, err
}

// vouchAs completes a credential as a signer's key would.
func (c *conductor) vouchAs(s *signer, credential *trust.Credential, slot uint32, height uint64) {
	credential.Slot, credential.Admitted, credential.Vouched, credential.Voucher = slot, height, height, trust.SignerID(s.index)
	credential.Vouch = c.history.Signers[s.index].Signing.Sign(credential.VouchStatement(c.history.Head.Network))
}

// remove moves a signer's load to the others, and has one of them inherit its vouches.
func (c *conductor) remove(ctx context.Context, s *signer, due record.Time, removal control.Removal) error {
	c.signers.update(func(s *signer) { s.leaving = true }, s.index)
	running, approvals := c.signers.running(), petition{conductor: c}
	err := c.submit(ctx, errand{
		kind: record.Authority, due: due, signer: running[len(running)-1], items: []item{{submission: c.nextID()}},
		attempt: func(successor *signer) (control.Receipt, error) {
			draft := control.Draft{Edit: control.Edit{Remove: []control.Removal{removal}}}
			if removal.Stolen {
				vouchedFor, err := ask(ctx, c, successor.id(), control.MachinesRoute, control.Query{Signer: s.name, Name: "newcomer-*"})
				if err != nil {
					return control.Receipt{}, err
				}
				draft.Edit.Remove[0].Keep = vouchedAfter(*removal.CutOff, vouchedFor)
			}
			return approvals.attempt(ctx, successor, draft)
		},
	})
	c.signers.update(func(s *signer) { s.removed = err == nil }, s.index)
	return err
}

func vouchedAfter(cutOff uint64, machines []control.Machine) (targets []trust.Target) {
	for _, m := range machines {
		if m.Vouched > cutOff {
			targets = append(targets, m.Target())
		}
	}
	return targets
}

// keepTrying is the thief after the removal, until the load stops. The planted
// machines knock at members, and the key signs updates and denials and presses
// them on the replicas and on members.
func (c *conductor) keepTrying(ctx context.Context, o occasion, s *signer, intruders []*machine, planted []worker.Keys) error {
	for round := 0; round == 0 || c.clock.Since(c.zero) < c.scenario.Duration.Duration(); round++ {
		i := round % len(intruders)
		target := c.fleet.target(o.random, intruders[i])
		if target == nil {
			return nil
		}
		name := fmt.Sprintf("planted-late-%d-%d", s.index, round)
		late := c.inventKeys(name, name, c.layout.Gone)
		c.vouchAs(s, &late.Credential, 0, 0)
		theft := &worker.Theft{
			Signer: trust.SignerID(s.index), Key: c.history.Signers[s.index].Signing.Seed(),
			Admit: late.Credential, Revoke: c.history.Machines[c.fleet.partner(o.random, target).id].Credential.Target(),
		}
		if err := c.intrude(ctx, intruders[i], target, worker.Intrusion{Keys: planted[i], Kind: "stolen_signer", Theft: theft}); err != nil {
			return err
		}
		remote.Sleep(ctx, thiefPause)
	}
	return nil
}
