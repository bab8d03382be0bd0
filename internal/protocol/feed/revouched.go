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

// A Move is one block's move of machines to one depot. Those have all changed alike, so the credential of any of them shows each of the others its own.
type Move struct {
	Height uint64
	Depot  string
}

// MoveOf returns the zero Move for a machine that has never been moved or renamed.
func MoveOf(k *trust.Credential) (m Move) {
	if k.Relabelled > 0 {
		m = Move{k.Relabelled, k.Depot}
	}
	return m
}

// revouchedFor puts the peer's own first, in case there are too many. Then come one of each move, and those of the peer's depot.
func (sv *server) revouchedFor(p *peer) wire.Frame {
	held := sv.heldRevouched()
	if len(held) == 0 {
		return nil
	}
	own, moves := sv.credentialOf(p), map[Move]bool{{}: true}
	var ranks [4][]trust.Credential
	for i := range held {
		k, rank := &held[i], 3
		switch {
		case own != nil && k.Identity == own.Identity:
			rank = 0
		case len(ranks[1]) < wire.MaxRevouched/2 && !moves[MoveOf(k)]:
			rank, moves[MoveOf(k)] = 1, true
		case own != nil && k.Depot == own.Depot:
			rank = 2
		}
		if len(ranks[rank]) < wire.MaxRevouched {
			ranks[rank] = append(ranks[rank], *k)
		}
	}
	all := slices.Concat(ranks[:]...)
	return wire.Encode(&wire.Revouched{Credentials: all[:min(len(all), wire.MaxRevouched)]})
}

func (sv *server) onAskOwn(p *peer) {
	if own := sv.credentialOf(p); own != nil && p.Link.Backlog() <= maxUnread {
		sv.send(p, wire.Encode(&wire.Revouched{Credentials: []trust.Credential{*own}}))
	}
}
