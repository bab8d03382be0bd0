package fleet

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

// A founding is the start of a log that many runs share, since thousands of admissions take long to sign.
// Its last signer lies, and a thief has that one's signing key too.
type founding struct {
	network *trusttest.Network
	applied []trust.Applied
	db      *kvtest.Memory
	// cast is the machines that may run. Beside each is an extra: one on the same page that never does.
	cast, beside []*trusttest.Machine
	extras       map[trust.PublicKey]*trusttest.Machine
}

const (
	foundingSigners = 5
	thief           = trust.SignerID(foundingSigners - 1)
)

// These have over 2,048 slots, and each of their cast on a page of its own.
var (
	wideCast  = []string{"north", "south", "north", "north", "south", "north"}
	mostlyOff = sync.OnceValue(func() *founding { return found(300, false, wideCast) })
	mostlyOut = sync.OnceValue(func() *founding { return found(300, true, wideCast) })
)

// found admits one machine to each of some depots, and ahead of each a number of extras.
// If vacate is set, it then revokes all the extras but those beside the cast.
func found(extras int, vacate bool, depots []string) *founding {
	n := trusttest.New(0, foundingSigners)
	fd := &founding{network: n, extras: map[trust.PublicKey]*trusttest.Machine{}}
	n.Verifier = nil
	var all []*trusttest.Machine
	for _, depot := range depots {
		for range extras {
			extra := n.NewMachine("elsewhere")
			all, fd.extras[extra.Identity.Public()] = append(all, extra), extra
		}
		fd.cast, fd.beside = append(fd.cast, n.NewMachine(depot)), append(fd.beside, all[len(all)-1])
		all = append(all, fd.cast[len(fd.cast)-1])
	}
	for len(all) < extras*(len(depots)+1) {
		extra := n.NewMachine("elsewhere")
		all, fd.extras[extra.Identity.Public()] = append(all, extra), extra
	}
	for machines := range slices.Chunk(all, trust.MaxItems) {
		fd.applied = append(fd.applied, n.Commit(n.Admit(0, machines...)))
	}
	if vacate {
		fd.revoke(slices.DeleteFunc(all, func(m *trusttest.Machine) bool { return slices.Contains(fd.cast, m) || slices.Contains(fd.beside, m) }))
	}
	n.Verifier = new(trust.Verifier)
	fd.db = (&fleet{network: n}).firstDisk()
	return fd
}

func (fd *founding) revoke(all []*trusttest.Machine) {
	n := fd.network
	for machines := range slices.Chunk(all, trust.MaxItems) {
		fd.applied = append(fd.applied, n.Commit(n.Order(machines...)))
	}
}

// mostlyOff reports whether a machine that does not relay would never find one that runs: it draws slots at random.
func (f *fleet) mostlyOff() bool { return f.newest().absent > 1000 }

// populate builds the fleet from a founding, with the first few of its cast running at its head.
func (f *fleet) populate(fd *founding, running int) {
	n := *fd.network
	f.network, n.Verifier, n.Blocks, n.Signers = &n, new(trust.Verifier), slices.Clip(n.Blocks), slices.Clip(n.Signers)
	n.Entropy = rand.NewChaCha8(trust.HashOf("seed", new(trust.Head{Height: f.random.Uint64()})))
	n.Directory = trust.NewDirectory(n.Begin(), func(h trust.Head) bool { return h.Height <= n.State.Height() && n.HeadAt(h.Height) == h })
	for i := range fd.applied {
		n.Directory.Record(fd.applied[i].Effects)
	}
	f.chronicle = chronicle{applied: slices.Clip(fd.applied), states: []*trust.State{n.State}, extras: maps.Clone(fd.extras)}
	for _, m := range fd.beside {
		f.chronicle.beside = append(f.chronicle.beside, new(*m))
	}
	for _, m := range fd.cast[running:] {
		f.chronicle.extras[m.Identity.Public()] = m
	}
	f.notary = newNotary(foundingSigners-1, 1)
	f.knowHistory(fd.cast[:running])
	f.addServers(fd.db)
	for _, m := range fd.cast[:running] {
		f.addMember(m, n.State)
	}
	f.addIntruder()
}
