package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

const (
	namesFile = "names"
	maxNames  = 1024
)

// names keeps the machines that were found by name, oldest first. A roster
// without bindings has no names, so without it two machines would need a replica to go on talking.
type names struct {
	known []trust.Credential
	file  *store.File
	// spelling counts the reverse look-ups that are asking a replica for a name.
	spelling int
}

func (n *names) Code(c *codec.Coder) { codec.List(c, &n.known, maxNames) }

func hasName(k *trust.Credential, name string) bool {
	return trust.FoldName(k.Name) == trust.FoldName(name)
}

// remember passes over a rotation, which changes nothing that Find reads.
func (n *names) remember(k *trust.Credential) {
	if slices.ContainsFunc(n.known, func(old trust.Credential) bool { return old.Target() == k.Target() && old.Name == k.Name }) {
		return
	}
	known := append(slices.DeleteFunc(n.known, func(old trust.Credential) bool { return hasName(&old, k.Name) }), *k)
	n.known = known[max(0, len(known)-maxNames):]
	n.file.SaveIn(cacheDelay)
}

// lostName reports whether the head shows that a machine has gone, or has another name now.
func (a *Agent) lostName(k *trust.Credential) bool {
	bound := a.head.Entry(k.Slot).Binding
	return a.head.Gone(k.Target()) || bound.Amended > k.Revised() && bound.Name != k.NameHash()
}

// Remembered returns the machine that Find has found under a name, unless the head shows it gone or renamed. Its key may have changed.
func (a *Agent) Remembered(name string) *trust.Credential {
	if i := slices.IndexFunc(a.names.known, func(k trust.Credential) bool { return hasName(&k, name) && !a.lostName(&k) }); i >= 0 {
		return new(a.names.known[i])
	}
	return nil
}

// Find returns the credential of the machine with a name, once it has passed
// the gate. Only a name that this machine has not found before is asked about.
func (a *Agent) Find(name string, done func(*trust.Credential, error)) {
	err := a.ready()
	if errors.Is(err, ErrNotReady) && a.self.credential != nil {
		err = nil // a name waits for the machine to catch up, as an address does
	}
	if err := cmp.Or(err, trust.CheckName(name)); err != nil {
		done(nil, err)
		return
	}
	if hasName(a.self.credential, name) {
		done(a.self.credential, nil)
		return
	}
	found := func(k *trust.Credential, err error) {
		if err == nil {
			a.names.remember(k)
		}
		done(k, err)
	}
	if p := a.peers.Find(func(k *trust.Credential) bool { return hasName(k, name) }); p != nil {
		found(p.Credential, nil)
		return
	}
	remembered := a.Remembered(name)
	if remembered == nil {
		a.lookUpName(name, found)
		return
	}
	gone := func() bool { return a.lostName(remembered) }
	a.awaitPeer(a.slotOf(remembered.Host()), remembered.Host(), waiter{moot: gone, done: func(peer Peer, err error) {
		if err == nil && !hasName(peer.Credential, name) || err != nil && gone() {
			a.lookUpName(name, found)
		} else {
			found(peer.Credential, err)
		}
	}})
}

// InTouchWithin reports whether the machine has all the heads of its source, and that is
// a replica or the signers have been heard from within some time. A stored head shows neither.
func (a *Agent) InTouchWithin(d time.Duration) bool {
	if a.relay == nil {
		return false
	}
	source := a.relay.Source()
	return source != nil && a.feed.Level(source) && a.feed.Height(source) <= a.head.Height() && (a.head.Authority().Lists(source.Peer()) || a.feed.Age() < d)
}
