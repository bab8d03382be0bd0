package daemon

import (
	"errors"
	"fmt"

	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

func isDamage(err error) bool { return errors.Is(err, ledger.ErrDamaged) || kv.IsCorrupt(err) }

// met returns the error of a command that has read the store beside the role. Damage ends the role, as if it had met that itself.
func (s *supervisor[T]) met(err error) error {
	if l, down := s.living(); down == nil {
		endIfDamaged(l.host, err)
	}
	return err
}

func endIfDamaged(h *host.Host, err error) {
	if isDamage(err) {
		h.Post(func() { h.Fail(err) })
	}
}

// mending wraps the start of a role that can fill an empty store from the others.
// If the start finds damage, or the last run ended on some, it replaces the store.
func (s *supervisor[T]) mending(start func() (*life[T], error)) func() (*life[T], error) {
	return func() (*life[T], error) {
		damage := s.failure
		if !isDamage(damage) {
			l, err := start()
			if damage = err; !isDamage(damage) {
				return l, err
			}
		}
		aside, err := s.replaceStore()
		if err != nil {
			return nil, fmt.Errorf("set the damaged store aside: %w", err)
		}
		s.Log.Error("set a damaged store aside, and will fetch the log again", "error", damage, "kept", aside)
		return start()
	}
}

func (o *Options) replaceStore() (aside string, err error) {
	scratch, err := o.Dir.NewScratch()
	if err != nil {
		return "", err
	}
	defer scratch.Remove()
	fresh, err := kv.Open(scratch.Data())
	if err != nil {
		return "", err
	}
	if err := errors.Join(salvage(o.Dir.Data(), fresh), fresh.Close()); err != nil {
		return "", err
	}
	return o.Dir.ReplaceDamaged(scratch.Data())
}

// salvage keeps a signer's own rows. A replica's store has none.
func salvage(path string, fresh kv.Store) error {
	damaged, err := kv.Open(path)
	if kv.IsCorrupt(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer damaged.Close()
	return signer.Salvage(damaged, fresh)
}

// lostWrites reports whether the closed store lacks writes that it has confirmed. What it
// still has is kept, since every server may have lost the same, and the rest is fetched again.
func (o *Options) lostWrites() bool {
	finding := kv.CheckWriteAheadLog(o.Dir.Data())
	if !kv.IsCorrupt(finding) {
		return o.Dir.LostWrites() != "" // an earlier start may have ended before it acted. Opening meets any other fault itself.
	}
	o.Log.Error("the store has lost its last writes, and will fetch them again", "error", errors.Join(finding, o.Dir.NoteLostWrites(finding)))
	return true
}
