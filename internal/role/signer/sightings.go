package signer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A stolen signer's removal ends its single-signer denials, since a thief can give one any date. But its cut-off is a
// block from before the theft, so a denial that the successor held before that block, or before the time that it was given as, is its owner's.
// The others follow the successor.

// A sighting is another signer's single-signer denial, with this signer's height when that came into force here.
type sighting struct {
	signer trust.SignerID
	target trust.Target
	height uint64
	// at is when, if it knew the time. It is not stored.
	at time.Time
}

func (v *sighting) Code(c *codec.Coder) {
	codec.Uint(c, &v.signer)
	v.target.Code(c)
	codec.Uint(c, &v.height)
}

func (v *sighting) rowKey() []byte {
	return append([]byte(sightingPrefix), codec.Encode(&sighting{signer: v.signer, target: v.target})...)
}

func (s *Signer) loadSightings() (err error) {
	s.theftTimes = map[trust.SignerID]theftTime{}
	s.sightings, err = loadRows[sighting](s.disk, sightingPrefix)
	return err
}

// sight keeps no more of one signer's than its budget has room for.
func (s *Signer) sight(d *trust.Denial) {
	own, err := s.id()
	if err != nil || d.Kind != trust.DenySingleSigner || d.Signer == own || !s.voter.Ready() || !s.Denials().Enforces(d.ID()) {
		return
	}
	theirs := slices.DeleteFunc(slices.Clone(s.sightings), func(v *sighting) bool { return v.signer != d.Signer })
	if len(theirs) < s.state().Budget(d.Signer) && !slices.ContainsFunc(theirs, func(v *sighting) bool { return v.target == d.Targets[0] }) {
		v := &sighting{signer: d.Signer, target: d.Targets[0], height: s.state().Height()}
		if now, err := s.JudgingTime(); err == nil {
			v.at = now
		}
		s.sightings = append(s.sightings, v)
	}
}

// sightOpen takes those that came while the signer was behind, and so knew no height to note.
func (s *Signer) sightOpen() {
	if s.Denials().Len() > 0 {
		for _, d := range s.Denials().Open() {
			s.sight(d)
		}
	}
}

// settleSightings follows each head. Only a sighting that has outlasted a block can matter, so only that is stored.
func (s *Signer) settleSightings() {
	var batch kv.Batch
	s.sightings = slices.DeleteFunc(s.sightings, func(v *sighting) bool {
		_, absent := s.disk.Get(v.rowKey())
		gone := s.state().Gone(v.target)
		if gone && absent == nil {
			batch.Delete(v.rowKey())
		} else if !gone && absent != nil {
			batch.Set(v.rowKey(), codec.Encode(v))
		}
		return gone
	})
	s.disk.Put(&batch)
	s.sightOpen()
}

// revokeSighted stands in for a stolen signer. The successor chooses and the others follow. Its approval
// alone is no choice, since it may have proposed by hand to revoke a machine that a thief then denied.
func (s *Signer) revokeSighted(own trust.SignerID) {
	for _, v := range slices.Clone(s.sightings) {
		theft := s.theftOf(v.signer)
		if theft == nil {
			continue
		}
		target := s.asLogged(v.target)
		chooses := own == theft.Successor && v.precedes(theft, s.theftTimes[v.signer])
		if chooses && s.stillIn(target) && !s.chosen(v.signer, theft, target) && !s.waived(v.signer, target) {
			s.setRetracted(choiceOf(v.signer, target), true)
		}
		approved := func(h *held) bool { return h.revokesOnly(target) && h.approvedBy(theft.Successor) }
		if chooses || s.chosen(v.signer, theft, target) && slices.ContainsFunc(s.proposals, approved) {
			s.standIn(v.signer, target)
		}
	}
}

// choiceOf names the successor's word that a denial preceded the theft. That is recorded as a discard, so it is signed, stored and passed on as one, by 0.7.0 too.
func choiceOf(issuer trust.SignerID, target trust.Target) trust.Hash {
	return trust.HashOf("chosen denial", &sighting{signer: issuer, target: target})
}

// seekChoices follows news of a signer's discards, which may have a successor's choice.
func (s *Signer) seekChoices() {
	if len(s.sightings) > 0 {
		s.env.Post(s.renewRemovals)
	}
}

func (s *Signer) chosen(issuer trust.SignerID, theft *trust.HandOver, target trust.Target) bool {
	return s.retracted(theft.Successor, choiceOf(issuer, s.asLogged(target)))
}

// disowned reports whether a sealed removal has ended a signer's denial of a machine, and nothing shows that to have been its owner's.
func (s *Signer) disowned(issuer trust.SignerID, target trust.Target) bool {
	theft := s.state().Authority().Signers[issuer].HandOver
	return theft != nil && theft.Stolen && !s.chosen(issuer, theft, target) && !slices.ContainsFunc(s.sightings, func(v *sighting) bool {
		return v.signer == issuer && s.asLogged(v.target) == s.asLogged(target) && v.precedes(theft, s.theftTimes[issuer])
	})
}

// A theftTime is one that this run's operator has given for a key's cut-off, and the height that it meant.
type theftTime struct {
	before time.Time
	height uint64
}

// theftTimesAfter returns the times as they are once a draft has been proposed as p. It keeps the
// first time or an earlier one, since "36h ago" is later each time. A height takes that back.
func (s *Signer) theftTimesAfter(d Draft, p *proposal.Proposal) map[trust.SignerID]theftTime {
	times := maps.Clone(s.theftTimes)
	for _, r := range d.Edit.Remove {
		id, unknown := proposal.FindSigner(s.state().Authority(), r.Signer)
		given := cmp.Or(r.Before, d.TheftTime)
		last, noted := times[id]
		switch _, proposed := s.EarlierCutOff(r.Signer); {
		case unknown != nil:
		case given.IsZero() || handOverIn(p, id) == nil:
			delete(times, id)
		case !proposed || noted && given.Before(last.before):
			times[id] = theftTime{given, handOverIn(p, id).CutOff.Height}
		}
	}
	return times
}

func (v *sighting) precedes(theft *trust.HandOver, given theftTime) bool {
	return v.height < theft.CutOff.Height || !v.at.IsZero() && v.at.Before(given.before) && given.height <= theft.CutOff.Height
}

// theftOf returns a signer's removal as stolen, whether it is sealed or only out as a denial.
func (s *Signer) theftOf(id trust.SignerID) *trust.HandOver {
	handOver := s.state().Authority().Signers[id].HandOver
	if d := s.strictestRemoval(id); d != nil && s.Denials().Enforces(d.ID()) {
		handOver = d.Removes(id)
	}
	if handOver == nil || !handOver.Stolen {
		return nil
	}
	return handOver
}

func (h *held) revokesOnly(target trust.Target) bool {
	return h.Kind == proposal.KindRevoke && len(h.Machines) == 1 && h.Machines[0].Target() == target
}
