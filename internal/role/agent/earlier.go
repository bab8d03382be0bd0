package agent

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

const (
	earlierFile = "earlier"
	maxEarlier  = 4
)

// earlier holds the last credentials that the machine gave up on evidence, above its whole head. Its peers may be
// short of that evidence, and an entry without a binding lets them know the machine only by the credential that it holds.
type earlier struct {
	held []trust.Credential
	file *store.File
}

func (e *earlier) Code(c *codec.Coder) { codec.List(c, &e.held, maxEarlier) }

// outran reports whether the machine's credential is ahead of an unbound entry in its whole head.
func outran(head *trust.Sight, own *trust.Credential) bool {
	if head == nil {
		return false
	}
	entry := head.Whole().Entry(own.Slot)
	return !entry.Binding.Bound() && entry.Fingerprint != own.Fingerprint()
}

// note follows a change of credential.
func (e *earlier) note(head *trust.Sight, old, next *trust.Credential) {
	if outran(head, next) && !slices.Contains(e.held, *old) {
		e.held = slices.Insert(e.held[:min(len(e.held), maxEarlier-1)], 0, *old)
		e.file.Save()
	}
}

// toShow returns those that a peer may need.
func (e *earlier) toShow(head *trust.Sight, own *trust.Credential) []trust.Credential {
	if len(e.held) == 0 || !outran(head, own) {
		return nil
	}
	return e.held
}
