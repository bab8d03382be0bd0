package agent

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/role/agent/store"
)

var (
	// ErrNotOwner reports a credential shown by someone without its identity key.
	ErrNotOwner = errors.New("the credential belongs to another identity than the link's")

	errIdle      = errors.New("idle")
	errReplaced  = errors.New("replaced by a newer contact")
	errRevouched = errors.New("it goes on under a new vouch")
)

// A Peer is a machine for which the tunnel passes packets.
type Peer struct {
	Credential *trust.Credential
	Endpoint   netip.AddrPort
	// Listed says that the peer is in only on the coordinator's word, because
	// the lock is off.
	Listed bool
}

// Address returns the peer's mesh address.
func (p Peer) Address() netip.Addr { return p.Credential.MeshAddress() }

// A peerSet owns the tunnel's peers: no other code adds or removes one.
type peerSet struct {
	tunnel   Tunnel
	observer *Observer
	circuits *circuit.Ends
	meetings *meet.Meetings
	live     []*livePeer // by slot
	byHost   map[roster.Host]*livePeer
	// former and shutOut serve Observer.Parted.
	former  map[roster.Host]*formerPeer
	shutOut bool
	// room is for those that are to become peers.
	room wantRoom
}

type livePeer struct {
	Peer
	pass                 pass
	contacted, roundTrip time.Duration
	// circuit names the one on which a relayed peer passed the gate.
	circuit netip.AddrPort
	// session is set if it passed the gate in datagrams.
	session *meet.Session
}

func (s *peerSet) search(slot uint32) (int, bool) {
	return slices.BinarySearchFunc(s.live, slot, func(p *livePeer, slot uint32) int { return cmp.Compare(p.Credential.Slot, slot) })
}

// at returns the live peer in a slot, or nil.
func (s *peerSet) at(slot uint32) *livePeer {
	if i, live := s.search(slot); live {
		return s.live[i]
	}
	return nil
}

// find returns a live peer whose credential matches, or nil.
func (s *peerSet) find(matches func(*trust.Credential) bool) *livePeer {
	if i := slices.IndexFunc(s.live, func(p *livePeer) bool { return matches(p.Credential) }); i >= 0 {
		return s.live[i]
	}
	return nil
}

// add lets in a peer to which the view at a head has given a pass, and begins a new session with it.
func (s *peerSet) add(p *livePeer, head *trust.Sight) error {
	slot := p.Credential.Slot
	if old := s.at(slot); old != nil && *old.Credential != *p.Credential {
		s.remove(slot, errReplaced)
	}
	if old := s.byHost[p.Credential.Host()]; old != nil && old.Credential.Slot != slot {
		s.remove(old.Credential.Slot, errReplaced)
	}
	s.returned(p.Credential)
	return s.put(p, head, true)
}

func (s *peerSet) put(p *livePeer, head *trust.Sight, reset bool) error {
	slot := p.Credential.Slot
	p.Listed = p.pass.ground == listed
	if i, live := s.search(slot); live {
		s.live[i] = p
	} else {
		s.live = slices.Insert(s.live, i, p)
	}
	if s.byHost == nil {
		s.byHost = map[roster.Host]*livePeer{}
	}
	s.byHost[p.Credential.Host()] = p
	if tell := s.observer.PeerAdded; tell != nil {
		tell(p.Peer, cmp.Or(head.Showing(p.Credential), head.At(slot)))
	}
	var err error
	if reset {
		err = s.route(p)
	}
	if err == nil {
		err = s.tunnel.AddPeer(tunnel.Peer{Key: p.Credential.NodeKey, Address: p.Address(), Endpoint: p.Endpoint, Reset: reset, RoundTrip: p.roundTrip})
	}
	if err != nil {
		s.remove(slot, err)
	}
	return err
}

func (s *peerSet) remove(slot uint32, cause error) {
	i, live := s.search(slot)
	if !live {
		return
	}
	peer := s.live[i].Peer
	s.tunnel.RemovePeer(peer.Address())
	s.circuits.Release(slot)
	s.meetings.Release(slot)
	s.live = slices.Delete(s.live, i, i+1)
	delete(s.byHost, peer.Credential.Host())
	if tell := s.observer.PeerRemoved; tell != nil {
		tell(peer, cause)
	}
	s.remember(peer.Credential)
}

func (s *peerSet) idle(host roster.Host) {
	if p := s.byHost[host]; p != nil {
		s.remove(p.Credential.Slot, errIdle)
	}
}

// clear removes every peer, and returns their addresses.
func (s *peerSet) clear(cause error) (hosts []roster.Host) {
	for _, p := range slices.Backward(s.live) {
		hosts = append(hosts, p.Credential.Host())
		s.remove(p.Credential.Slot, cause)
	}
	if errors.Is(cause, ErrDeparted) {
		s.partFromAll()
	}
	return hosts
}

// carryOver keeps the sessions of the peers that a new head has re-vouched, before it is enforced. Applied is its blocks, if known.
func (a *Agent) carryOver(applied []trust.Applied) {
	for _, k := range slices.Concat(store.RevouchedIn(applied), a.revouches.held) {
		old := a.peers.at(k.Slot)
		if old == nil || old.Credential.Vouched >= k.Vouched || old.Credential.NodeKey != k.NodeKey || old.Credential.Target() != k.Target() {
			continue
		}
		if given, err := a.verdict(&k, pass{}); err == nil {
			next := *old
			next.Credential, next.pass = new(k), given
			if tell := a.cfg.Observer.PeerRemoved; tell != nil {
				tell(old.Peer, errRevouched)
			}
			_ = a.peers.put(&next, a.head, false) // a failure removes the peer
		}
	}
}

// reviewPeers brings the peers, live and former, into line with a changed view.
func (a *Agent) reviewPeers() {
	a.part(a.peers.apply(&a.view))
	a.peers.reviewFormer(&a.view, a.self.credential)
}

// apply removes each peer that a view refuses. It returns those that a denial cut off.
func (s *peerSet) apply(v *view) (denied []*trust.Credential) {
	for _, p := range slices.Backward(s.live) {
		var err error
		if p.pass, err = v.verdict(p.Credential, p.pass); err == nil {
			p.Listed = p.pass.ground == listed
		} else if s.remove(p.Credential.Slot, err); byDenial(err) {
			denied = append(denied, p.Credential)
		}
	}
	return denied
}
