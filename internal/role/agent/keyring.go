package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"slices"

	"golang.org/x/crypto/curve25519"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent/store"
)

const (
	keysFile = "keys"
	// maxNodeKeys bounds the current key and those submitted to follow it.
	maxNodeKeys = 16
)

// A keyring is what a machine cannot get back from the network. It is one
// file, replaced whole, so every step of a join or a rotation is one commit.
type keyring struct {
	network trust.Hash
	pin     trust.Pin
	pinned  []trust.Coordinator // those of the pinned head
	genesis *trust.Checkpoint   // nil until a replica has supplied it
	// floor is a height that this machine has had. Below it no traffic passes.
	floor uint64
	// mark tells a lost journal from one that was never made: see store.Journalled.
	mark uint64

	identity   *seed             // nil in an image that has never booted
	enrolment  *Enrolment        // nil once joined
	credential *trust.Credential // nil until joined
	// revouched is a credential with a newer vouch, name or depot, from a head that may not be
	// durable yet. No start could work it out.
	revouched *trust.Credential
	nodeKeys  []nodeKey

	rotated  rotationTime
	cloned   bool // the clone alarm
	yielded  bool // the slot is left to the clone until an operator rotates, or the machine has left
	departed bool
}

type seed [32]byte

func (s *seed) Code(c *codec.Coder) { c.Fixed(s[:]) }

// A nodeKey is a WireGuard private key with the claim that was signed for it.
type nodeKey struct {
	secret [32]byte
	claim  trust.Claim
}

func (k *nodeKey) Code(c *codec.Coder) {
	c.Fixed(k.secret[:])
	k.claim.Code(c)
}

func (k *keyring) Code(c *codec.Coder) {
	k.network.Code(c)
	k.pin.Code(c)
	codec.List(c, &k.pinned, trust.MaxCoordinators)
	codec.Optional(c, &k.genesis)
	codec.Uint(c, &k.floor)
	codec.Optional(c, &k.identity)
	codec.Optional(c, &k.enrolment)
	codec.Optional(c, &k.credential)
	codec.Optional(c, &k.revouched)
	codec.List(c, &k.nodeKeys, maxNodeKeys)
	codec.Uint(c, &k.rotated.week)
	codec.Uint(c, &k.rotated.logTime)
	c.Bool(&k.cloned)
	c.Bool(&k.yielded)
	c.Bool(&k.departed)
	if (k.enrolment == nil) == (k.credential == nil) || k.credential != nil && (k.genesis == nil || k.identity == nil) ||
		k.enrolment != nil && k.genesis != nil && (k.identity == nil || len(k.nodeKeys) == 0 && !k.departed) {
		c.Reject("neither joining nor joined")
	}
}

func loadKeyring(d disk.Disk) (*keyring, error) {
	var k keyring
	switch err := store.LoadMarked(d, keysFile, &k, &k.mark); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrNotEnrolled
	case errors.Is(err, store.ErrDamaged):
		return nil, fmt.Errorf("no traffic can pass: the file %w; restore it from a backup, or remove it and join again", err)
	case err != nil:
		return nil, fmt.Errorf("no traffic can pass without this machine's keys: %w", err)
	}
	return &k, nil
}

func (k *keyring) save(d disk.Disk) error { return store.Save(d, keysFile, k, k.mark) }

// onPinnedPath reports whether a head is in or after the pinned epoch. Signers
// that were removed before then could seal any other, and since a head never
// moves back, adopting it would strand the machine.
func (k *keyring) onPinnedPath(next *trust.Trail) bool {
	return next.Reaches(trust.Pin{Epoch: k.pin.Epoch, Opening: k.pin.Opening})
}

func (k *keyring) makeIdentity(entropy io.Reader) (made bool) {
	if made = k.identity == nil; made {
		k.identity = new(seed(randomSecret(entropy)))
	}
	return made
}

// prepareApplication keeps any node key that an earlier application has named.
func (k *keyring) prepareApplication(address netip.AddrPort, entropy io.Reader) {
	if len(k.nodeKeys) == 0 {
		secret := randomSecret(entropy)
		k.nodeKeys = []nodeKey{{secret, trust.Claim{NodeKey: PublicNodeKey(secret)}}}
	}
	k.nodeKeys[0].claim.Address = address
}

// application is the same at every attempt, since signing is deterministic.
func (k *keyring) application() trust.Application {
	identity, claim := trust.NewKey(*k.identity), k.nodeKeys[0].claim
	return trust.NewApplication(k.network, identity, k.enrolment.nameFor(identity.Public()), k.enrolment.Depot, claim.NodeKey, claim.Address)
}

// holds returns the node key that a credential names, or nil.
func (k *keyring) holds(credential *trust.Credential) *nodeKey {
	for i := range k.nodeKeys {
		if k.nodeKeys[i].claim.NodeKey == credential.NodeKey {
			return &k.nodeKeys[i]
		}
	}
	return nil
}

// submitted returns the newest key that is meant to follow the credential's.
func (k *keyring) submitted() *nodeKey {
	if n := len(k.nodeKeys); n > 0 && k.nodeKeys[n-1].claim.Generation == k.credential.Generation+1 {
		return &k.nodeKeys[n-1]
	}
	return nil
}

// adopt makes a credential that a durable head holds the machine's own, and
// erases the keys that can never be current again.
func (k *keyring) adopt(credential *trust.Credential) {
	k.credential = credential
	if k.revouched != nil && k.revouched.Revised() <= credential.Revised() {
		k.revouched = nil
	}
	k.nodeKeys = slices.DeleteFunc(k.nodeKeys, func(key nodeKey) bool {
		// A key that is further ahead than the next was made for a reclaim, which was not needed.
		return key.claim.Generation != credential.Generation+1 && key.claim.NodeKey != credential.NodeKey
	})
}

func randomSecret(entropy io.Reader) (secret [32]byte) {
	if _, err := io.ReadFull(entropy, secret[:]); err != nil {
		panic(fmt.Sprintf("agent: no entropy: %v", err))
	}
	return secret
}

// PublicNodeKey returns the WireGuard public key of a private one.
func PublicNodeKey(secret [32]byte) trust.NodeKey {
	public, _ := curve25519.X25519(secret[:], curve25519.Basepoint) // fails only for other points
	return trust.NodeKey(public)
}
