package signer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// An approval that was taken back counts again only if it is given again. So discards are merged and never replaced, and
// a new approval names each one that it undoes. What a signer has forgotten it cannot undo, whatever its clock says.

func (dk *proposalStore) loadDiscards() error {
	rows, err := loadRows[wire.Discards](dk.disk, discardPrefix)
	dk.discards = map[trust.SignerID][]wire.Discard{}
	for _, row := range rows {
		dk.discards[row.Signer] = row.Discards
	}
	return err
}

// addDiscard makes a new one each time, since the last may have been undone on a disk that is lost.
func (s *Signer) addDiscard(own trust.SignerID, digest trust.Hash) {
	d := wire.Discard{Proposal: digest, Serial: uint64(max(0, s.env.Now().UnixMilli()))}
	if held := s.discards[own]; len(held) > 0 {
		d.Serial = max(d.Serial, held[len(held)-1].Serial+1)
	}
	s.publishDiscard(own, d)
}

func (s *Signer) undoDiscards(own trust.SignerID, digest trust.Hash) {
	for _, d := range s.discards[own] {
		if d.Proposal == digest && !d.Undone {
			d.Undone = true
			s.publishDiscard(own, d)
		}
	}
}

func (s *Signer) publishDiscard(own trust.SignerID, d wire.Discard) {
	d.Signature = s.cfg.Sealing.Sign(d.Statement(s.state().Network))
	s.keepDiscards(own, []wire.Discard{d})
	s.broadcast(&wire.Discards{Signer: own, Discards: []wire.Discard{d}})
}

// placeOf returns where a discard belongs among some that are in order, and whether it is there.
func placeOf(held []wire.Discard, d wire.Discard) (int, bool) {
	return slices.BinarySearchFunc(held, d, func(a, b wire.Discard) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), bytes.Compare(a.Proposal[:], b.Proposal[:]))
	})
}

func (s *Signer) receiveDiscards(m *wire.Discards) {
	author, held := s.state().Authority().Active(m.Signer), s.discards[m.Signer]
	news := slices.DeleteFunc(slices.Clone(m.Discards), func(d wire.Discard) bool {
		at, found := placeOf(held, d)
		return found && (held[at].Undone || !d.Undone) || !found && at == 0 && len(held) == wire.MaxRetractions
	})
	// A KiB of mail pays for a few signatures. The older ones come again with the next exchange.
	news = news[max(0, len(news)-4-len(m.Discards)/4):]
	if author == nil || len(news) == 0 || slices.ContainsFunc(news, func(d wire.Discard) bool {
		return !s.verifier.Verify(author.SealingKey, d.Statement(s.state().Network), d.Signature)
	}) {
		return
	}
	s.keepDiscards(m.Signer, news)
	s.mendList(m.Signer, func(d wire.Discard, version uint64) bool { return d.Serial < version && slices.Contains(news, d) })
	for _, d := range news {
		// It has approved that again on a disk that is lost. The others have the copy with its approval.
		if h := s.findHeld(d.Proposal); h != nil && h.discarded && h.Missing() > 0 && author.SealingKey == s.cfg.Sealing.Public() && !s.retracted(m.Signer, h.digest) {
			s.drop(h, ledger.Receipt{}, nil)
		}
	}
}

// mendList follows news of a signer. If that is this one, its list gets the discards that it lacks, for 0.7.0, which reads only that.
// Only a list that was signed on an old disk can lack any. Otherwise it is the discards that are old, and they may have been undone.
// An earlier run may have signed it. That shows in news which is older than what the disk holds: `missed` tests for that, given the list's version.
func (s *Signer) mendList(id trust.SignerID, missed func(d wire.Discard, version uint64) bool) {
	if s.state().Authority().Signers[id].SealingKey != s.cfg.Sealing.Public() {
		return
	}
	wrote, list := s.wroteList, s.retractions[id]
	for _, d := range s.discards[id] {
		if !d.Undone && (wrote || list != nil && missed(d, list.Version)) {
			s.setListed(id, d.Proposal, true)
		}
	}
}

func (s *Signer) keepDiscards(id trust.SignerID, news []wire.Discard) {
	held := slices.Clone(s.discards[id])
	for _, d := range news {
		if at, found := placeOf(held, d); !found {
			held = slices.Insert(held, at, d)
		} else if d.Undone {
			held[at] = d
		}
	}
	s.discards[id] = held[max(0, len(held)-wire.MaxRetractions):]
	var batch kv.Batch
	batch.Set(binary.BigEndian.AppendUint64([]byte(discardPrefix), uint64(id)), codec.Encode(&wire.Discards{Signer: id, Discards: s.discards[id]}))
	s.disk.Put(&batch)
	s.discountHeld()
}

// editionOf changes each time that one of a proposal's approvals is given again.
func (dk *proposalStore) editionOf(h *held) (edition uint64) {
	for _, a := range h.Approvals {
		for _, d := range dk.discards[a.Signer] {
			if d.Proposal == h.digest && d.Undone {
				edition += d.Serial
			}
		}
	}
	return edition
}
