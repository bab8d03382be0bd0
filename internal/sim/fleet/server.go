package fleet

import (
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
)

// A server is a replica or an honest signer, with its disk.
type server struct {
	*sim.Node
	db      *kvtest.Memory
	backups []*kvtest.Memory
	ledger  *ledger.Live // of the latest run on this disk
	// stored is the height on this disk, everStored the most on any, and everHeld the most in memory.
	stored, everStored, everHeld uint64

	replica  *replica.Replica
	hijacked bool

	// slowUntil is when its disk is quick again.
	slowUntil time.Duration

	id           trust.SignerID
	signer       *signer.Signer
	token        *trust.Token // the last that it issued
	highestAsked uint64       // the height of any request for its vote
	// removed says that its removal may have been proposed, with a cut-off no lower than cutOff.
	removed bool
	cutOff  uint64
	// forgetful is set from the loss of a signer's disk until it has recovered.
	// It may have voted up to height lostVotes.
	forgetful bool
	lostVotes uint64
	// At these heights it counts against the tolerance, and may vote twice.
	excusedAbove, excusedUpTo uint64
}

func serverAt(servers []*server, n *sim.Node) *server {
	for _, s := range servers {
		if s.Node == n {
			return s
		}
	}
	return nil
}

func (s *server) noteHeight() {
	if s.ledger != nil {
		s.stored = s.ledger.Stored()
		s.everStored, s.everHeld = max(s.everStored, s.stored), max(s.everHeld, s.ledger.State().Height())
	}
}

// newServer has an empty disk as its oldest backup.
func newServer(db *kvtest.Memory) *server {
	return &server{db: db, backups: []*kvtest.Memory{kvtest.NewMemory()}}
}

// firstDisk holds the log from before the run.
func (f *fleet) firstDisk() *kvtest.Memory {
	db := kvtest.NewMemory()
	l := trusttest.Must(ledger.Open(db, f.network.Genesis, f.network.Verifier))
	next, applied, err := l.State().Replay(f.network.Verifier, f.network.Blocks)
	trusttest.Must(next, err)
	return trusttest.Must(db, l.Append(next, applied))
}

// opened checks the ledger that a server has just started with.
func (f *fleet) opened(s *server, l *ledger.Live) {
	s.noteHeight()
	if height := l.State().Height(); height < s.stored {
		f.fail("P2: %s had stored height %d, and restarted at %d", s.Name, s.stored, height)
	}
	s.ledger = l
	s.db.SetWait(func() { s.Block(f.syncTime(s)) })
	f.checkHead(s.Name, l.State().Head())
}

func (f *fleet) addReplica(c trust.Coordinator, db *kvtest.Memory) {
	s, key, address := newServer(db), c.Key, netip.MustParseAddrPort(c.Address)
	s.Node = f.AddStopped(fmt.Sprintf("replica-%d", len(f.replicas)), address, key, func(env node.Env) (err error) {
		if s.db.Crash(); s.hijacked {
			f.startHijacker(env)
			return nil
		}
		if s.replica, err = replica.Start(env, replica.Config{Key: key, DB: s.db, Genesis: f.network.Genesis, Early: true}); err == nil {
			f.opened(s, s.replica.Storage())
			loadDirectory(env, s.replica)
		}
		return err
	})
	f.replicas = append(f.replicas, s)
	s.Restart()
}

// loadDirectory ends a replica's start as its daemon does, after as long as a large fleet takes.
func loadDirectory(env node.Env, r *replica.Replica) {
	const longest = 500 * time.Millisecond
	env.After(node.Jitter(env, 0, longest), func() {
		directory, err := r.Ledger().ReadDirectory()
		if err != nil {
			env.Fail(err)
			return
		}
		env.After(node.Jitter(env, 0, longest), func() { r.Loaded(directory) })
	})
}

func (f *fleet) addSigner(id trust.SignerID, db *kvtest.Memory) {
	s, keys := newServer(db), f.network.Signers[id]
	s.id = id
	s.Node = f.AddStopped(fmt.Sprintf("signer-%d", id), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
		s.db.Crash()
		config := signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: s.db, Genesis: f.network.Genesis, Past: signer.Past{Height: min(s.everHeld, 1)}}
		if s.signer, err = signer.Start(env, config); err == nil {
			f.opened(s, s.signer.Storage())
		}
		return err
	})
	f.signers = append(f.signers, s)
	s.Restart()
}

// running reports whether a node's program can take a call now.
func running(n *sim.Node) bool { return n.Up() && !n.Paused() }

// restore stops a server and gives it a backup, which may be empty.
func (f *fleet) restore(s *server) {
	s.PowerOff()
	s.noteHeight()
	s.db, s.ledger, s.stored = pick(f, s.backups).Clone(), nil, 0
}

// mayForget decides whether a signer may lose its disk now without more signers
// being faulty than the policy tolerates, and notes where it counts as faulty.
//
// It counts nowhere if every other honest signer is past all of its votes: the
// start-up rule must then keep it from voting at those heights again.
func (f *fleet) mayForget(s *server) bool {
	if f.rackIsBehind() {
		return false
	}
	lowest, forgetful := f.lowestSigner(s), []*server{s}
	for _, other := range f.signers {
		if other.forgetful && other.Up() && other.signer.Status().Ready && f.lowestSigner(nil) >= other.lostVotes {
			other.forgetful = false
		}
		if other.forgetful && other != s {
			forgetful = append(forgetful, other)
		}
	}
	lostVotes := s.highestAsked
	harmless := len(forgetful) == 1 && lowest >= lostVotes
	if !harmless && len(f.liars)+len(forgetful) > f.network.State.Authority().Tolerance() {
		return false
	}
	s.forgetful, s.lostVotes = true, lostVotes
	if len(forgetful) > 1 {
		lowest = 0
	}
	for _, faulty := range forgetful {
		if !harmless {
			faulty.excusedAbove, faulty.excusedUpTo = lowest, faulty.lostVotes
		}
	}
	return true
}

// lowestSigner is the lowest head on the disks of the honest signers but one.
func (f *fleet) lowestSigner(except *server) uint64 {
	lowest := uint64(len(f.notary.sealed))
	for _, s := range f.signers {
		if s.noteHeight(); s != except {
			lowest = min(lowest, s.stored)
		}
	}
	return lowest
}
