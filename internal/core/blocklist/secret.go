package blocklist

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A secret lets machines in, so it goes by the newest checkpoint and not by the whole head.
type secret struct {
	noMachines
	trust.Secret
}

func (s secret) refusal(l *List) error {
	if s.fate(l) == ended {
		return trust.ErrWrongSecret
	}
	return nil
}

func (s secret) fate(l *List) Fate {
	if slices.Contains(l.head.Authority().Disablements, s.Hash()) {
		return Pending
	}
	return ended
}

// LockOff reports whether a secret that the newest authority lists was presented.
func (l *List) LockOff() bool { return l.secrets > 0 }
