package agent

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A formerPeer is a machine that has been a peer, and is none now. Programs' connections
// outlast a rotation, a sleep or a pause, so they end with the machine and not with its session.
type formerPeer struct {
	credential *trust.Credential
	// judged is what the head held for its slot at the last review, and current says that this was its credential.
	judged  pass
	current bool
}

func (s *peerSet) remember(k *trust.Credential) {
	if s.observer.Parted == nil {
		return
	}
	if s.former == nil {
		s.former = map[roster.Host]*formerPeer{}
	}
	s.former[k.Host()] = &formerPeer{credential: k}
}

// recall takes up the peers of an earlier run, once, and before anyone is let in or judged.
func (s *peerSet) recall() {
	for _, k := range s.observer.Met {
		s.remember(k)
	}
	s.observer.Met = nil
}

// returned comes before a machine is let in, which may be another at a former peer's address.
func (s *peerSet) returned(k *trust.Credential) {
	s.recall()
	if old := s.former[k.Host()]; old != nil && old.credential.Target() != k.Target() {
		s.partFrom(k.Host())
	}
	delete(s.former, k.Host())
}

func (s *peerSet) partFrom(host roster.Host) {
	delete(s.former, host)
	s.observer.Parted(netip.PrefixFrom(trust.HostAddress(host), 32))
}

func (s *peerSet) partFromAll() {
	if tell := s.observer.Parted; tell != nil {
		s.former = nil
		tell(trust.MeshPrefix)
	}
}

// reviewFormer parts from each former peer that a view shuts out, and from all if it shuts out this machine. Own is nil until it has joined.
func (s *peerSet) reviewFormer(v *view, own *trust.Credential) {
	if s.observer.Parted == nil || v.head == nil {
		return
	}
	s.recall()
	if was := s.shutOut; own != nil {
		if s.shutOut = v.shutsOut(&formerPeer{credential: own}); s.shutOut && !was {
			s.partFromAll()
		}
	}
	out := map[roster.Host]bool{}
	for host, p := range s.former {
		if v.shutsOut(p) {
			out[host] = true
		}
	}
	for _, host := range slices.Sorted(maps.Keys(out)) {
		s.partFrom(host)
	}
}

// shutsOut judges a machine by a credential that it may have replaced since. While the head holds
// the same for its slot, that costs no hashing.
func (v *view) shutsOut(p *formerPeer) bool {
	k := p.credential
	if now := v.passOn(signed, k); now != p.judged || v.lockOff {
		err := v.head.Current(k)
		if v.head.Gone(k.Target()) || errors.Is(err, trust.ErrVouchCutOff) && !v.lockOff {
			return true
		}
		if p.judged, p.current = now, err == nil; v.lockOff {
			p.judged = pass{}
		}
	}
	return v.denials.Blocks(k.Target()) || p.current && v.denials.Refuses(k) != nil
}
