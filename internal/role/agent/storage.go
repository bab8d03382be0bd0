package agent

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
)

const (
	noticesFile = "notices"
	forkFile    = "fork"

	// upkeepDelay keeps compaction off the path of the head that made it due,
	// and is the pause between attempts on a failing disk.
	upkeepDelay = time.Second
)

// storage is the feed's view of the disk, and what has gone wrong with it.
type storage struct {
	*store.Heads
	disk    disk.Disk
	reserve *store.Reserve
	pin     trust.Pin
	notices []trust.Notice
	awaited awaitedNotices

	keysUnsaved, noticesUnsaved bool

	failure error // the latest, until all has been written again
	unkept  error // why the reserve lacks whom an unstored head shuts out
	damage  error // what was found at the start
	upkeep  node.Timer
}

// errOffPin is no failure of the disk.
var errOffPin = errors.New("the head does not descend from the one that the join token pins")

// onPinnedPath reports whether a head is in or after the pinned epoch. Signers
// that were removed before then could seal any other, and since a head never
// moves back, adopting it would strand the machine.
func (s *storage) onPinnedPath(next *trust.State) bool {
	return next.Reaches(trust.Pin{Epoch: s.pin.Epoch, Opening: s.pin.Opening})
}

// Append implements feed.Store.
func (s *storage) Append(next *trust.State, applied []trust.Applied) error {
	if !s.onPinnedPath(next) {
		return errOffPin
	}
	return s.Heads.Append(next, applied)
}

// Jump implements feed.Jumper.
func (s *storage) Jump(next *trust.State) error {
	if !s.onPinnedPath(next) {
		return errOffPin
	}
	return s.Heads.Jump(next)
}

// noteOutcome follows each attempt to store a head, and returns its error. After a
// failure it keeps what it can of the head, which the feed offers again.
func (s *storage) noteOutcome(next *trust.State, applied []trust.Applied, err error) error {
	if err == nil {
		s.unkept = nil
	} else if s.onPinnedPath(next) {
		s.unkept = s.reserve.Keep(s.State(), next, applied)
	}
	return err
}

// diskError is the latest failure, with what it would cost.
func (s *storage) diskError() error {
	if s.failure != nil && s.unkept != nil {
		return fmt.Errorf("%w; %w", s.failure, s.unkept)
	}
	return s.failure
}

func (a *Agent) loadReserve() {
	a.storage.reserve = store.OpenReserve(a.cfg.Disk, a.keys.network)
	if err := a.storage.reserve.SetAside(); err != nil {
		a.diskFailed(err)
	}
}

// recoverHeads notes how high the machine had been before the damaged file,
// which is the only evidence of that, is written over.
func (a *Agent) recoverHeads(loss *store.Loss) error {
	if loss == nil || a.keys.credential == nil && loss.Reached == 0 {
		return nil
	}
	a.storage.damage = loss.Cause
	a.env.Log().Warn("no traffic passes until the machine has caught up", "cause", a.storage.damage)
	if loss.Reached <= a.keys.floor {
		return nil
	}
	a.keys.floor = loss.Reached
	if err := a.keys.save(a.cfg.Disk); err != nil {
		return fmt.Errorf("no traffic can pass: %w, and %w", loss.Cause, err)
	}
	return nil
}

// loadFork passes over damaged evidence, which other machines will offer again.
func (a *Agent) loadFork() *trust.Fork {
	var fork trust.Fork
	if store.Load(a.cfg.Disk, forkFile, &fork) != nil {
		return nil
	}
	return &fork
}

func (a *Agent) forked(trust.Fork) {
	if err := a.saveEvidence(); err != nil {
		a.diskFailed(err)
	}
	a.raise(AlarmFork, "signers have sealed two rival blocks: this machine keeps its head and the evidence")
}

// saveEvidence writes the notices and the fork.
func (a *Agent) saveEvidence() error {
	if fork := a.feed.Fork(); fork != nil {
		if err := store.Save(a.cfg.Disk, forkFile, fork); err != nil {
			return err
		}
	}
	return a.storage.SaveNotices(a.feed.Notices().All())
}

// damageReport says what the start found wrong, and how far the repair is.
func (a *Agent) damageReport() error {
	switch damage := a.storage.damage; {
	case damage == nil:
		return nil
	case errors.Is(a.ready(), ErrNotReady):
		return fmt.Errorf("%w; it is being fetched and verified again from the pinned genesis", damage)
	default:
		return fmt.Errorf("at the last start, %w; it has been verified again from the pinned genesis", damage)
	}
}

// saveKeys writes the keyring. After a failure it is tried again until it works.
func (a *Agent) saveKeys() error {
	if a.feed != nil && a.storage.Durable() {
		a.keys.floor = max(a.keys.floor, a.State().Height())
	}
	err := a.keys.save(a.cfg.Disk)
	if a.storage.keysUnsaved = err != nil; err != nil {
		a.diskFailed(err)
	}
	return err
}

func (a *Agent) diskFailed(err error) {
	if errors.Is(err, errOffPin) {
		a.env.Log().Warn("refused what a source sent", "error", err)
		return
	}
	if a.storage.failure == nil {
		a.env.Log().Error("the disk fails; traffic and enforcement go on", "error", err)
	}
	a.storage.failure = err
	a.later(&a.storage.upkeep, upkeepDelay, a.tendDisk)
}

// stored follows each durable head, once it has been relayed.
func (a *Agent) stored() {
	if err := a.storage.NoteHeight(); err != nil {
		a.diskFailed(err)
	}
	if a.feed.Followers() > 0 {
		a.storage.Relaying()
	}
	if a.storage.NeedsCompacting() {
		a.later(&a.storage.upkeep, upkeepDelay, a.tendDisk)
	}
}

// tendDisk compacts, and writes again whatever could not be written.
func (a *Agent) tendDisk() {
	if a.storage.keysUnsaved && a.saveKeys() != nil {
		return
	}
	if a.feed != nil {
		if err := a.tendHeads(); err != nil {
			a.diskFailed(err)
			return
		}
	}
	if a.storage.failure != nil {
		a.storage.failure = nil
		a.env.Log().Info("the disk works again")
		if a.feed != nil {
			a.markNotices()
		}
		a.settle()
	}
}

func (a *Agent) tendHeads() error {
	if a.storage.failure != nil {
		if err := a.saveEvidence(); err != nil {
			return err
		}
	}
	if a.storage.NeedsCompacting() {
		wasDurable := a.storage.Durable()
		if err := a.storage.Compact(); err != nil {
			return err
		}
		if !wasDurable {
			a.advanced(a.storage.State(), nil)
		}
	}
	if err := a.storage.NoteHeight(); err != nil {
		return err
	}
	return a.storage.reserve.SetAside()
}
