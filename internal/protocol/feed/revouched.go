package feed

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A re-vouch, a rename or a move changes a credential without its machine, and the roster holds only a
// fingerprint. So a jump carries the re-vouched credentials: the asker's own, and
// others for it to hand on when it serves a jump in turn.

// A RevouchKeeper holds them for a node that has no directory.
type RevouchKeeper interface {
	// Revouched returns those held, the most worth passing on first.
	Revouched() []trust.Credential
	// KeepRevouched gets a source's, unchecked. The head that should prove them
	// is the stored one, or is about to be adopted.
	KeepRevouched(head *trust.State, offered []trust.Credential)
	// Vouches returns the bare vouches held, by rising slot. KeepVouches gets a source's, unchecked.
	Vouches() []wire.SealedVouch
	KeepVouches(head *trust.State, offered []wire.SealedVouch)
}

// revouchCache spares a crowd of jumps from each walking the directory.
type revouchCache struct {
	height      uint64
	credentials []trust.Credential
}

func (st *station) directory() *trust.Directory {
	if store, ok := st.store.(interface{ Directory() *trust.Directory }); ok {
		return store.Directory()
	}
	return nil
}

func anyRevised(state *trust.State) bool {
	return state.Summary.Extension.Amended > 0 || slices.ContainsFunc(state.Authority().Signers, func(s trust.Signer) bool { return s.HandOver != nil })
}

// revouchesLoading reports whether a jump from this node would leave out re-vouches that it will soon know.
func (sv *server) revouchesLoading() bool {
	store, ok := sv.store.(interface{ Loading() bool })
	return ok && store.Loading() && anyRevised(sv.State())
}

func (sv *server) heldRevouched() []trust.Credential {
	if keeper := sv.config.Revouches; keeper != nil {
		return keeper.Revouched()
	}
	state, directory, cache := sv.State(), sv.directory(), &sv.revouchCache
	if directory != nil && anyRevised(state) && cache.height != state.Height() {
		*cache = revouchCache{height: state.Height()}
		for k := range directory.Credentials() {
			if k.Revised() > k.Admitted {
				cache.credentials = append(cache.credentials, *k)
			}
		}
	}
	return cache.credentials
}

// credentialOf returns the peer's own credential, if this node has it.
func (sv *server) credentialOf(p *peer) *trust.Credential {
	if directory := sv.directory(); directory != nil {
		return directory.ByIdentity(p.Link.Peer())
	}
	var renewed *trust.Credential
	if link, guarded := p.Link.(interface{ Renewed() *trust.Credential }); guarded {
		renewed = link.Renewed()
	}
	held := sv.heldRevouched()
	i := slices.IndexFunc(held, func(k trust.Credential) bool { return k.Identity == p.Link.Peer() })
	if i >= 0 && (renewed == nil || held[i].Revised() >= renewed.Revised()) {
		return &held[i]
	}
	return renewed
}

// revouchedFor puts the peer's own first and then its depot's, in case there are too many.
func (sv *server) revouchedFor(p *peer) wire.Frame {
	held := sv.heldRevouched()
	if len(held) == 0 {
		return nil
	}
	own := sv.credentialOf(p)
	rank := func(k *trust.Credential) int {
		switch {
		case own == nil || k.Depot != own.Depot:
			return 2
		case k.Identity != own.Identity:
			return 1
		}
		return 0
	}
	var m wire.Revouched
	for turn := range 3 {
		for i := range held {
			if len(m.Credentials) < wire.MaxRevouched && rank(&held[i]) == turn {
				m.Credentials = append(m.Credentials, held[i])
			}
		}
	}
	return wire.Encode(&m)
}

func (sv *server) onAskOwn(p *peer) {
	if own := sv.credentialOf(p); own != nil && p.Link.Backlog() <= maxUnread {
		sv.send(p, wire.Encode(&wire.Revouched{Credentials: []trust.Credential{*own}}))
	}
}
