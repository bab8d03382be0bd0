package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/role/agent/store"
)

const (
	forkFile = "fork"
	// cacheDelay lets changes to a file that the machine can do without gather.
	cacheDelay = time.Second
)

// feedStore is the feed's view of what the machine holds. It never waits for the disk.
type feedStore struct {
	*store.Chain
	*keptDenials
	keys *keyFile
}

// Append implements feed.Store.
func (s feedStore) Append(next *trust.State, applied []trust.Applied) error {
	s.keys.releasePin(s.State())
	if !s.keys.admits(s.State(), next) {
		return feed.ErrOffPin
	}
	s.Advance(next, applied)
	return nil
}

// Jump implements feed.Jumper.
func (s feedStore) Jump(next *trust.State) error { return s.Append(next, nil) }

// load reads all that hangs from the genesis.
func (a *Agent) load() error {
	genesis, err := trust.Begin(a.keys.network, *a.keys.genesis, a.cfg.Pool)
	if err != nil {
		return fmt.Errorf("the pinned genesis: %w", err)
	}
	heads, loss, err := store.OpenHeads(a.cfg.Disk, a.verifier, genesis, a.cfg.Pool, a.env.Rand())
	if err != nil {
		return fmt.Errorf("no traffic can pass without the stored head: %w", err)
	}
	if loss != nil && (a.keys.credential != nil || loss.Reached > 0) {
		a.damage = loss.Cause
		if loss.Reached > a.keys.floor {
			a.keys.floor = loss.Reached
			a.keys.file.Save()
		}
	}
	tmpfsCopy := store.OpenTmpfsCopy(a.env, a.cfg.Volatile, trust.HashOf("shadow", new(a.identity.Public())), a.verifier, genesis, a.cfg.Pool)
	journal, damage, err := store.OpenJournal(a.writer, a.keys.network, a.keys.mark, tmpfsCopy)
	if err != nil {
		return fmt.Errorf("no traffic can pass without the stored denials: %w", err)
	}
	if a.keys.departed {
		a.damage = nil // a new join removes its files before it replaces its keys
	} else if a.damage = errors.Join(a.damage, damage); a.damage != nil {
		a.env.Log().Warn("no traffic passes until the machine has caught up", "cause", a.damage)
	}
	a.loss.cause = a.damage
	if loss != nil && loss.Unmeasured && a.keys.mark == store.Journalled && a.keys.credential != nil {
		journal.Doubt()
	} else if isReadOnly(a.cfg.Disk) {
		a.loss.cause = errReadOnlyBoot
		journal.Doubt()
	}
	a.places.file = store.AddValue(a.writer, addressesFile, &a.places)
	a.neighbours.file = store.AddValue(a.writer, neighboursFile, &a.neighbours)
	a.relayPorts.file = store.AddValue(a.writer, relayPortsFile, &a.relayPorts)
	a.revouches.file = store.AddValue(a.writer, revouchesFile, &a.revouches)
	a.vouches.file = store.AddValue(a.writer, vouchesFile, &a.vouches)
	a.earlier.file = store.AddValue(a.writer, earlierFile, &a.earlier)
	a.names.file = store.AddValue(a.writer, namesFile, &a.names)
	a.nameIndex.file = store.AddValue(a.writer, nameIndexFile, &a.nameIndex)
	a.fork.file = store.AddValue(a.writer, forkFile, &a.fork)
	a.anchor.load(a)
	a.bulletins.load(a)
	a.revouches.inherit(a.places.known)
	for _, held := range [][]trust.Credential{heads.Revouched(), tmpfsCopy.Revouched()} {
		if held = held[:min(len(held), maxRevouches)]; len(held) > 0 && !slices.Equal(held, a.revouches.held) {
			a.revouches.held = slices.Clone(held)
			a.revouches.file.Save()
		}
	}

	a.chain = store.NewChain(a.writer, store.ChainConfig{
		Heads: heads, Journal: journal, Verifier: a.verifier, First: a.beforeHead, Stored: a.headStored,
		Revouched: a.allRevouched,
	})
	a.head, a.older, a.excluded = a.chain.Sight(), a.chain.State().Roster, a.chain.Excluded()
	a.keys.releasePin(a.chain.State())
	a.loadDenials(journal)
	tmpfsCopy.NoteDoubt()
	return nil
}

// beforeHead lists what a start could not get back from the head: the re-vouches that came
// with it, the head that it jumped from, and the height that a damaged file was the only evidence of.
func (a *Agent) beforeHead() []*store.File {
	if a.keys.revouched != nil || a.keys.floor > a.keys.reached {
		return []*store.File{a.revouches.file, a.anchor.file, a.keys.file}
	}
	return []*store.File{a.revouches.file, a.anchor.file}
}

func (a *Agent) headStored(head *trust.Sight, applied []trust.Applied) {
	a.keys.reached = head.Height()
	a.keys.movePin(a.chain.StoredWhole())
	if tell := a.cfg.Observer.Head; tell != nil && head.Height() >= a.keys.floor {
		tell(head, applied)
	}
}

// written does what has waited for the disk.
func (a *Agent) written() {
	a.settle()
	if a.feed != nil {
		a.kept.note()
		a.finishUpgrade()
		a.feed.Stored()
		a.tellStored()
	}
}

// finishUpgrade removes the files of older versions once they tell nothing more, and then marks the keys.
func (a *Agent) finishUpgrade() {
	journal := a.kept.journal
	if a.keys.mark != store.Journalled && a.kept.resumed && journal.Saved() && a.chain.Outgrown() && journal.Legacy().Remove() {
		a.keys.mark = store.Journalled
		a.keys.file.Save()
	}
}

// Flush calls done once the disk has the head, denials and keys as they now stand, or has failed or hung on them.
func (a *Agent) Flush(done func()) {
	keys := func() { a.keys.file.Flush(done) }
	if a.feed == nil {
		keys()
		return
	}
	a.chain.Flush(func() {
		a.settle()
		a.kept.journal.Flush(keys)
	})
}

// Close flushes, and then ends the node without a peer. Its last write may hang for
// long after that, and the tunnel must not go on with nobody to enforce the view.
func (a *Agent) Close(cause error) {
	a.Flush(func() {
		a.peers.Clear(cause)
		a.env.Fail(cause)
	})
}

// damageReport says what the start found wrong, and how far the repair is.
func (a *Agent) damageReport() error {
	switch {
	case a.damage == nil:
		return nil
	case errors.Is(a.ready(), ErrNotReady):
		return fmt.Errorf("%w; it is being fetched and verified again from the pinned genesis", a.damage)
	default:
		return fmt.Errorf("at the last start, %w; it has been verified again from the pinned genesis", a.damage)
	}
}

// storedFork is the evidence of two rival seals. If it is damaged, other machines offer it again.
type storedFork struct {
	evidence *trust.Fork
	file     *store.File
}

func (f *storedFork) Code(c *codec.Coder) {
	if f.evidence == nil {
		f.evidence = new(trust.Fork)
	}
	f.evidence.Code(c)
}

func (a *Agent) forked(fork trust.Fork) {
	a.fork.evidence = &fork
	a.fork.file.Save()
	if a.feed.Forked() {
		a.raise(AlarmFork, "signers have sealed two rival blocks: this machine keeps its head and the evidence")
	}
}
