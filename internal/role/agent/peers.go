package agent

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

var (
	// ErrNotOwner reports a credential shown by someone without its identity key.
	ErrNotOwner = errors.New("the credential belongs to another identity than the link's")

	errIdle     = errors.New("idle")
	errReplaced = errors.New("replaced by a newer contact")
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
func (p Peer) Address() netip.Addr { return trust.MeshAddress(p.Credential.Slot) }

type livePeer struct {
	Peer
	// entry is what the roster held in the peer's slot when it was let in.
	entry     [16]byte
	contacted time.Duration
}

func (a *Agent) findPeer(slot uint32) (int, bool) {
	return slices.BinarySearchFunc(a.peers, slot, func(p *livePeer, slot uint32) int { return cmp.Compare(p.Credential.Slot, slot) })
}

// PeerAt returns the live peer that has a mesh address.
func (a *Agent) PeerAt(address netip.Addr) (Peer, bool) {
	slot, ok := trust.SlotOf(address)
	if at, live := a.findPeer(slot); ok && live {
		return a.peers[at].Peer, true
	}
	return Peer{}, false
}

// gate returns why a credential may not exchange traffic with this machine now.
func (a *Agent) gate(credential *trust.Credential) error {
	if err := a.head.Gate(a.verifier, credential); err != nil {
		return err
	}
	if err := a.storage.reserve.Denies(a.head, credential); err != nil {
		return err
	}
	return a.feed.Notices().Denies(a.head, credential)
}

// addPeer is the only way into the tunnel. Its caller has run the gate.
func (a *Agent) addPeer(peer Peer) error {
	slot := peer.Credential.Slot
	if at, live := a.findPeer(slot); live && *a.peers[at].Credential != *peer.Credential {
		a.removePeer(slot, errReplaced)
	}
	added := &livePeer{peer, a.head.Roster.Entry(slot).Fingerprint, a.env.Uptime()}
	if at, live := a.findPeer(slot); live {
		a.peers[at] = added
	} else {
		a.peers = slices.Insert(a.peers, at, added)
	}
	if tell := a.cfg.Observer.PeerAdded; tell != nil {
		tell(peer, a.head)
	}
	err := a.cfg.Tunnel.AddPeer(tunnel.Peer{Key: peer.Credential.NodeKey, Address: peer.Address(), Endpoint: peer.Endpoint, Reset: true})
	if err != nil {
		a.removePeer(slot, err)
	}
	return err
}

func (a *Agent) removePeer(slot uint32, cause error) {
	at, live := a.findPeer(slot)
	if !live {
		return
	}
	peer := a.peers[at].Peer
	a.cfg.Tunnel.RemovePeer(peer.Address())
	a.peers = slices.Delete(a.peers, at, at+1)
	if tell := a.cfg.Observer.PeerRemoved; tell != nil {
		tell(peer, cause)
	}
}

func (a *Agent) dropPeers(cause error) {
	for len(a.peers) > 0 {
		a.removePeer(a.peers[len(a.peers)-1].Credential.Slot, cause)
	}
}

func (a *Agent) idle(slot uint32) { a.removePeer(slot, errIdle) }

// enforce checks every live peer against the head and the notices.
func (a *Agent) enforce(newEpoch bool) {
	wasOff := a.lockOff
	a.lockOff = a.feed.Notices().LockOff(a.head)
	for i := len(a.peers) - 1; i >= 0; i-- {
		if err := a.recheck(a.peers[i], newEpoch); err != nil {
			slot := a.peers[i].Credential.Slot
			if a.removePeer(slot, err); byNotice(err) {
				a.env.Post(func() { _, _ = a.wantSlot(slot) }) // it may hold what voids the notice
			}
		}
	}
	if a.lockOff != wasOff {
		a.env.Log().Warn("the lock was switched", "on", !a.lockOff)
		if tell := a.cfg.Observer.Lock; tell != nil {
			tell(!a.lockOff)
		}
	}
}

// recheck costs one roster look-up for a peer whose slot and voucher have not
// changed.
func (a *Agent) recheck(p *livePeer, newEpoch bool) error {
	credential := p.Credential
	unchanged := a.head.Roster.Entry(credential.Slot).Fingerprint == p.entry
	switch {
	case p.Listed && a.lockOff && unchanged:
	case p.Listed, !unchanged, newEpoch && a.head.Authority().Active(credential.Voucher) == nil:
		if err := a.gate(credential); err != nil {
			return err
		}
		p.Listed, p.entry = false, credential.Fingerprint()
	}
	return a.feed.Notices().Denies(a.head, credential)
}
