package signer

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// The log cannot take a vouch back, and a lost branch's head does not hold its vouches. Only a revocation or a new
// vouch makes up for either, and nobody has approved those. So the signer asks for them until an operator has decided.

// A doubt is a machine that is in, or out, against an operator's order.
type doubt struct {
	machine trust.Target
	// stolen is the signer that first vouched for it.
	stolen trust.SignerID
	// spared says that one removal kept it, and another shuts it out. Otherwise a lost branch had let it back in.
	spared bool
}

// Code implements codec.Value.
func (d *doubt) Code(c *codec.Coder) {
	d.machine.Code(c)
	codec.Uint(c, &d.stolen)
	c.Bool(&d.spared)
}

func (dk *proposalStore) loadDoubts() error {
	stored, err := rows.Load[doubt](dk.disk, doubtPrefix)
	dk.doubts = map[trust.Target]doubt{}
	for _, d := range stored {
		dk.doubts[d.machine] = *d
	}
	return err
}

func (dk *proposalStore) keepDoubt(d doubt) {
	if dk.doubts[d.machine] != d {
		var batch kv.Batch
		batch.Set(rows.Key(doubtPrefix, d.machine.Identity), codec.Encode(&d))
		dk.disk.Put(&batch)
		dk.doubts[d.machine] = d
	}
}

// letStay ends the doubt about a spared machine, for which the operator vouches.
func (dk *proposalStore) letStay(machine trust.Target) {
	if dk.doubts[machine].spared {
		var batch kv.Batch
		batch.Delete(rows.Key(doubtPrefix, machine.Identity))
		dk.disk.Put(&batch)
		delete(dk.doubts, machine)
	}
}

// doubted returns, by slot, the machines of some doubts that the log has not ended.
func (dk *proposalStore) doubted(wanted func(doubt) bool) []*trust.Credential {
	var machines []trust.Target
	for _, d := range dk.doubts {
		cutOff := dk.view.IsCutOff(d.machine)
		stillOut := !d.spared && cutOff && dk.ledger.Directory().Target(d.machine).Voucher == d.stolen
		if wanted(d) && (stillOut || d.spared && !cutOff) {
			machines = append(machines, d.machine)
		}
	}
	slices.SortFunc(machines, func(a, b trust.Target) int { return int(a.Slot) - int(b.Slot) })
	return dk.view.Logged(machines)
}

// keptSince returns the machines that a hand-over cuts off, and that are in because a removal of the same signer kept them.
// It reads the changes that opened the epochs from one on, up to the first that is as strict.
func (b *base) keptSince(epoch uint32, id trust.SignerID, asked *trust.HandOver, wanted func(trust.Target) bool) (kept []*trust.Credential) {
	epochs := b.state().Epochs
	for i := max(int(epoch), 1); i < len(epochs); i++ {
		next := &epochs[i].Summary.Authority
		if !slices.Contains(epochs[i-1].Summary.Authority.NewHandOvers(next), id) {
			continue
		}
		sealed := next.Signers[id].HandOver
		// A block that a recovery skipped does not say whom it kept.
		if block, err := b.ledger.Decoded(epochs[i].Header.Height); err == nil && trust.RemovalIn(block.Entries) != nil {
			for _, r := range trust.RemovalIn(block.Entries).Change.Revouches {
				k := b.ledger.Directory().Target(r.Machine)
				if k != nil && k.Vouched == block.Header.Height && !wanted(r.Machine) && !b.view.IsCutOff(r.Machine) && (asked.Covers(sealed) || k.Admitted > asked.CutOff.Height) {
					kept = append(kept, k)
				}
			}
		}
		if sealed.Covers(asked) {
			break
		}
	}
	return kept
}

// thefts lists the signers that a change removes as stolen, or whose cut-offs it corrects.
func (b *base) thefts(change *trust.Change) []trust.SignerID {
	if change == nil {
		return nil
	}
	epochs, next := b.state().Epochs, &change.Authority
	before := &epochs[min(max(int(next.Epoch), 1), len(epochs))-1].Summary.Authority
	return slices.DeleteFunc(before.NewHandOvers(next), func(id trust.SignerID) bool { return !next.Signers[id].HandOver.Stolen })
}

// noteSpared follows a change that has all its approvals. Another removal may have overtaken it.
func (dk *proposalStore) noteSpared(change *trust.Change) {
	for _, id := range dk.thefts(change) {
		for _, k := range dk.keptSince(change.Authority.Epoch, id, change.Authority.Signers[id].HandOver, change.Keeps) {
			dk.keepDoubt(doubt{k.Target(), id, true})
		}
	}
}

// staysIn returns the machines that a change would shut out, had no other removal kept them.
func (b *base) staysIn(change *trust.Change) (kept []*trust.Credential) {
	for _, id := range b.thefts(change) {
		kept = append(kept, b.keptSince(1, id, change.Authority.Signers[id].HandOver, change.Keeps)...)
	}
	return kept
}

// unfinished says why a removal that the log has settled is not done, if so.
func (dk *proposalStore) unfinished(change *trust.Change) error {
	stolen := dk.thefts(change)
	return errStillIn(dk.doubted(func(d doubt) bool { return d.spared && slices.Contains(stolen, d.stolen) && !change.Keeps(d.machine) }))
}

// disputed returns the kept machines that an overtaken removal of a signer would have shut out.
func (dk *proposalStore) disputed(id trust.SignerID) []*trust.Credential {
	return dk.doubted(func(d doubt) bool { return d.spared && d.stolen == id })
}

func errStillIn(kept []*trust.Credential) error {
	if len(kept) == 0 {
		return nil
	}
	names, identities := view.Spell(kept)
	return fmt.Errorf("a signer's removal is not complete, because another removal has kept machines that are still in: %s. Finish it with `meshlock revoke %s`", names, identities)
}

// noteLostVouches finds the machines that were cut off before a fork, and have another credential on the rival branch.
func (dk *proposalStore) noteLostVouches(rival *trust.State) {
	live := dk.state()
	later := trust.Above(live.Epochs[1:], dk.feed.PartingOf(rival).Likely)
	atFork := &live.Epochs[len(live.Epochs)-len(later)-1].Summary.Authority
	for k := range dk.ledger.Credentials() {
		if k.StandsIn() || int(k.Voucher) >= len(atFork.Signers) || !view.CutsOff(atFork.Signers[k.Voucher].HandOver, k) {
			continue
		}
		if rival.Holds(k.Target()) && rival.Roster.Entry(k.Slot).Fingerprint != k.Fingerprint() {
			dk.keepDoubt(doubt{k.Target(), k.Voucher, false})
		}
	}
}

func (dk *proposalStore) doubtAlarms() (alarms []string) {
	if err := errStillIn(dk.doubted(func(d doubt) bool { return d.spared })); err != nil {
		alarms = append(alarms, fmt.Sprintf("lapsed: %v. If a machine is to stay, run `meshlock sign --again` for it on each signer that has this alarm", err))
	}
	if names, _ := view.Spell(dk.doubted(func(d doubt) bool { return !d.spared })); names != "" {
		alarms = append(alarms, "lapsed: machines that a lost branch had let back in are cut off again: "+names+". Repeat `meshlock sign --again` for each, or revoke it")
	}
	return alarms
}
