package signer

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/node"
)

// A leader of 0.7.0 puts a change that signers refuse in every block, so nothing is sealed until they stop. Beside
// such a replica, signers approve unasked the revocations that the change waits for. That is only for want of better:
// a thief who shows each signer other denials could exceed its budget. So a replica that has once shown itself to be
// newer, by telling its health, is never taken for such a one again.

const stubbornCheck = 3 * time.Second

type stubborn struct {
	// silent are the links that told no health at the last check.
	silent []node.Link
	// approved holds what this signer has approved so, by the signer that denied it.
	approved map[trust.SignerID][]trust.Target
}

func (s *Signer) watchStubborn() {
	s.env.After(stubbornCheck, s.watchStubborn)
	before := s.stubborn.silent
	s.stubborn.silent = slices.DeleteFunc(slices.Clone(s.client.Links()), s.givesWay)
	if !s.sound() || !slices.ContainsFunc(s.stubborn.silent, func(link node.Link) bool { return slices.Contains(before, link) }) {
		return
	}
	for _, h := range slices.Clone(s.proposals) {
		if h.Change != nil && h.Missing() == 0 && errors.Is(s.heldBack(h), trust.ErrEndsDenial) {
			s.revokeAtStake(h.Change)
		}
	}
}

func (s *Signer) givesWay(link node.Link) bool {
	key := rowKey(newerPrefix, link.Peer())
	if _, err := s.disk.Get(key); !errors.Is(err, kv.ErrNotFound) {
		return true
	}
	if s.replicasSay[link] != nil {
		var batch kv.Batch
		batch.Set(key, []byte{1})
		s.disk.Put(&batch)
	}
	return s.replicasSay[link] != nil
}

func (s *Signer) revokeAtStake(change *trust.Change) {
	if s.stubborn.approved == nil {
		s.stubborn.approved = map[trust.SignerID][]trust.Target{}
	}
	atStake := s.Denials().AtStake(change)
	for _, id := range s.state().Authority().ActiveIDs() {
		blocked, _ := s.Denials().SingleSigner(id)
		for _, target := range blocked {
			if done := s.stubborn.approved[id]; slices.Contains(atStake, target) && !slices.Contains(done, target) && len(done) < s.state().Budget(id) {
				s.stubborn.approved[id] = append(done, target)
				s.standIn(id, target)
			}
		}
	}
}
