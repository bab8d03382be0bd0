package audit

import (
	"cmp"

	"meshlock/internal/core/trust"
)

// An Ending is how a machine went out of the roster.
type Ending struct {
	// Machine is its last credential that the file has.
	Machine *trust.Credential
	// Height is that of the block which ended it, or of the last of the lost blocks among which it went.
	Height uint64
	// Cause is the update that revoked it or by which it left. It is nil if that update is lost.
	Cause *trust.Update
}

// noteEnding keeps the end of a machine, if the Point asks about that machine and has not been passed.
func (p *pass) noteEnding(k *trust.Credential, height uint64, cause *trust.Update) {
	if p.passed || p.point.Machine == nil {
		return
	}
	earlier, standIn := p.earlier[k.Slot], p.stoodIn[k.Identity]
	if p.point.Machine(k, earlier) || earlier != nil && p.point.Machine(earlier, nil) || standIn != nil && p.point.Machine(standIn, nil) {
		p.Endings = append(p.Endings, Ending{cmp.Or(earlier, k), height, cause})
	}
}

// noteEffect follows an effect that may end a machine, or put a credential in the place of its stand-in.
func (p *pass) noteEffect(e trust.Effect, height uint64, cause *trust.Update) {
	if e.Old == nil {
		return
	}
	if e.New == nil {
		p.noteEnding(e.Old, height, cause)
	} else if e.Old.StandsIn() {
		p.Restored[e.Old.Identity], p.stoodIn[e.New.Identity] = e.New.Identity, e.Old
	}
	delete(p.earlier, e.Old.Slot)
}

// keepRecord keeps what explains revocations. It goes on past the Point, since a note is sealed after its revocation.
func (p *pass) keepRecord(logged *trust.Logged) {
	if logged == nil || p.point.Machine == nil {
		return
	}
	switch record := logged.Record.(type) {
	case *trust.Permit:
		p.PermitLabels[record.Key] = record.Label
	case *trust.Note:
		for _, m := range record.Machines {
			p.Notes[m.Identity] = append(p.Notes[m.Identity], logged)
		}
	}
}
