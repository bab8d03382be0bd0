package daemon

import (
	"errors"
	"fmt"
	"os"

	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

func isDamage(err error) bool { return errors.Is(err, ledger.ErrDamaged) || kv.IsCorrupt(err) }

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
	folder, err := o.Dir.NewScratch()
	if err != nil {
		return "", err
	}
	path := o.Dir.Path(folder)
	defer os.RemoveAll(path)
	fresh, err := kv.Open(path)
	if err != nil {
		return "", err
	}
	if err := errors.Join(salvage(o.Dir.Data(), fresh), fresh.Close()); err != nil {
		return "", err
	}
	return o.Dir.ReplaceDamaged(path)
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
