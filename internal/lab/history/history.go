// Package history makes the past that a lab run starts from: a real signed log,
// every key behind it, and a ledger that replicas and signers can open.
//
// The same Spec always gives the same log, so it is made once and kept in the
// user's cache directory. Its keys come from the seed and protect nothing.
//
// The fleet is admitted first, on recorded tokens. Then come rounds of 6 rotations, 2 admissions and 2 departures, of which one
// in ten is a revocation. Three changes of authority are spread through the log, and every signer has all its tickets at the
// head. A cached history is deleted after a week without use.
package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/scenario"
)

// Spec decides a history.
type Spec struct {
	Seed  int64
	Fleet scenario.Fleet
	// Behind lists the lags, in updates, at which State will be asked for.
	Behind []int
	// Machines holds the address of each member of the fleet, and Gone that of
	// all the machines that have since departed.
	Machines []netip.AddrPort
	Gone     netip.AddrPort
	Replicas [scenario.Replicas]string
	// Relays holds the address at which each traffic relay is named. The default is its own.
	Relays []netip.AddrPort `json:",omitempty"`
	// CacheDir replaces the directory under the user's cache.
	CacheDir string `json:"-"`
}

// History is a log of Fleet.History updates, or of the few more that it takes
// to build the fleet. No revocation budget is spent at its head.
type History struct {
	Genesis trust.Checkpoint
	Head    *trust.State
	// Signers is indexed by trust.SignerID. The genesis names one more, which
	// vouched for nothing and was retired on the way.
	Signers  []SignerKeys
	Replicas [scenario.Replicas]trust.PrivateKey
	// Secret switches the lock off.
	Secret trust.Secret
	// Machines is the fleet at the head, in the order of Spec.Machines.
	Machines []Machine
	// Revoked and RotatedOut hold keys that were once good, the latest first.
	// The identities in RotatedOut are still in the fleet.
	Revoked, RotatedOut []Machine

	seed int64
	// atHead counts the last of the Machines, which never lag: the data centre and the traffic relays.
	atHead int
	dir    string
	states map[scenario.Behind]*trust.State
	// changed is the height of each machine's latest admission or rotation.
	changed []uint64
}

// SignerKeys are one signer's private keys.
type SignerKeys struct{ Signing, Sealing trust.PrivateKey }

// Machine is a credential with its private keys.
type Machine struct {
	IdentitySeed [32]byte
	NodeSecret   [32]byte
	Credential   trust.Credential
}

// Code implements codec.Value.
func (m *Machine) Code(c *codec.Coder) {
	c.Fixed(m.IdentitySeed[:])
	c.Fixed(m.NodeSecret[:])
	m.Credential.Code(c)
}

// Depots gives the site of each member. The data centre and each traffic relay's site count as depots here.
func Depots(fleet scenario.Fleet) []int {
	depots := make([]int, 0, fleet.Members())
	for depot, size := range fleet.SiteSizes() {
		depots = append(depots, slices.Repeat([]int{depot}, size)...)
	}
	return depots
}

// DepotName is a depot's name in credentials.
func DepotName(depot int) string { return fmt.Sprintf("depot-%d", depot) }

// State returns the state at a lag of 0, of scenario.BehindAll, in Spec.Behind or from Lagging.
func (h *History) State(behind scenario.Behind) *trust.State { return h.states[behind] }

// Narrow keeps in Machines only those with these indexes. The log still holds them all.
func (h *History) Narrow(indexes []int) {
	machines, changed := make([]Machine, len(indexes)), make([]uint64, len(indexes))
	for i, index := range indexes {
		machines[i], changed[i] = h.Machines[index], h.changed[index]
	}
	h.Machines, h.changed = machines, changed
}

// Lagging chooses how far behind each machine starts.
//
// A machine that rotated or joined at some height has seen that height. So a
// lag goes to machines whose credential is older than it, and to others only
// when those run out. These start only as far behind as their credential allows.
func (h *History) Lagging(lags []scenario.Lag) []scenario.Behind {
	behind := make([]scenario.Behind, len(h.Machines))
	free := scenario.Rand(h.seed, "lag").Perm(len(h.Machines) - h.atHead)
	deepestFirst := func(a, b scenario.Lag) int { return cmp.Compare(b.Behind, a.Behind) } // and BehindAll last
	for _, lag := range slices.SortedStableFunc(slices.Values(lags), deepestFirst) {
		if lag.Behind != scenario.BehindAll {
			height := h.State(lag.Behind).Height()
			slices.SortStableFunc(free, func(a, b int) int { return cmp.Compare(max(h.changed[a], height), max(h.changed[b], height)) })
		}
		count := min(int(math.Round(lag.Share*float64(len(h.Machines)-h.atHead))), len(free))
		for _, machine := range free[:count] {
			behind[machine] = h.deepestLag(machine, lag.Behind)
		}
		free = free[count:]
	}
	return behind
}

// deepestLag returns the first rung of a lag's ladder at which the head lists a machine's credential.
func (h *History) deepestLag(machine int, lag scenario.Behind) scenario.Behind {
	if lag == scenario.BehindAll {
		return lag
	}
	rungs := ladder(lag)
	return rungs[slices.IndexFunc(rungs, func(rung scenario.Behind) bool { return h.State(rung).Height() >= h.changed[machine] })]
}

// ladder goes from a lag down to none in even steps. A state is kept at each.
func ladder(lag scenario.Behind) (rungs []scenario.Behind) {
	const steps = 8
	for step := range scenario.Behind(steps + 1) {
		rungs = append(rungs, lag-lag*step/steps)
	}
	return rungs
}

// A keyring derives every secret of a history from its seed.
type keyring int64

func (k keyring) secret(purpose string, index int, generation uint32) [32]byte {
	input := binary.BigEndian.AppendUint64([]byte("meshlab "+purpose+"\x00"), uint64(k))
	input = binary.BigEndian.AppendUint64(input, uint64(index))
	return sha256.Sum256(binary.BigEndian.AppendUint32(input, generation))
}

func (k keyring) signers(count int) []SignerKeys {
	signers := make([]SignerKeys, count)
	for i := range signers {
		signers[i] = SignerKeys{trust.NewKey(k.secret("signing", i, 0)), trust.NewKey(k.secret("sealing", i, 0))}
	}
	return signers
}

func (k keyring) replica(i int) trust.PrivateKey { return trust.NewKey(k.secret("replica", i, 0)) }

func (k keyring) disablement(i int) trust.Secret { return k.secret("disablement", i, 0) }

func (k keyring) nodeKey(life int, generation uint32) (public trust.NodeKey) {
	x25519.ScalarBaseMult((*[32]byte)(&public), new(k.secret("node", life, generation)))
	return public
}

func (k keyring) machine(life int, credential *trust.Credential) Machine {
	return Machine{k.secret("identity", life, 0), k.secret("node", life, credential.Generation), *credential}
}
