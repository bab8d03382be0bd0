package broadcast

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// doubtFor is how long a bad signature spares a node the checks of others like it on that link.
const doubtFor = 5 * time.Second

// doubts bound what one link's forgeries cost. A bad signature does not prove its sender a forger: another branch of
// the log may have another key under that signer's number. So it holds back only that number, and not for good.
type doubts struct {
	until map[trust.SignerID]time.Duration
	// largeUntil holds back downloads, whose signers are not known beforehand.
	largeUntil time.Duration
}

func (d *doubts) note(id trust.SignerID, err error, large bool, now time.Duration) {
	if !errors.Is(err, trust.ErrBadSignature) {
		return
	}
	if d.until == nil {
		d.until = map[trust.SignerID]time.Duration{}
	}
	d.until[id] = now + doubtFor
	if large {
		d.largeUntil = now + doubtFor
	}
}

// newestSigner returns the one of a denial's signers that was added last, and so is the first in which branches can differ.
func newestSigner(d trust.Denial) trust.SignerID {
	return slices.Max(append(blocklist.Signers(d), 0))
}

func byOneSigner(d trust.Denial) bool {
	switch wire.Deny(d).(type) {
	case *wire.Denial, *wire.OldDenial:
		return true
	}
	return false
}
