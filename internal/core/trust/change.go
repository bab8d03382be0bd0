package trust

import "meshlock/internal/core/codec"

// A Change replaces the authority. The new one's epoch ties the approvals to
// the epoch before it, so a change takes effect at most once.
type Change struct {
	Authority Authority
	// Refill lists the signers whose revocation budgets become full again.
	Refill []SignerID
	// Revouches keep good machines in when their voucher is cut off.
	Revouches []Revouch
	// Recovery is nil in an ordinary change.
	Recovery *Recovery
	// Settings replace the network's, unless they are nil. A change that has them removes no signer.
	Settings *Settings
	// AccessRules are the rules that the Settings name, if those are new.
	AccessRules []byte
}

// Code implements codec.Value. It leaves the Recovery and the Settings to CodeChange.
func (k *Change) Code(c *codec.Coder) {
	k.Authority.Code(c)
	codec.ListOf(c, &k.Refill, MaxActiveSigners, codec.Uint)
	codec.List(c, &k.Revouches, MaxItems)
}

// A changeForm says what follows the fields that every change has.
type changeForm uint8

const (
	noChange changeForm = iota
	plainChange
	recoveryChange
	settingsChange
)

func (k *Change) form() changeForm {
	switch {
	case k == nil:
		return noChange
	case k.Recovery != nil:
		return recoveryChange
	case k.Settings != nil:
		return settingsChange
	default:
		return plainChange
	}
}

// CodeChange codes a change that may be nil, with its Recovery or its Settings.
func CodeChange(c *codec.Coder, change **Change) {
	form := (*change).form()
	codec.Uint(c, &form)
	if form > settingsChange {
		c.Reject("unknown kind of change")
		return
	} else if form == noChange {
		return
	}
	k := filled(change)
	k.Code(c)
	switch form {
	case recoveryChange:
		codec.Uint(c, &filled(&k.Recovery).From)
	case settingsChange:
		filled(&k.Settings).Code(c)
		c.Bytes(&k.AccessRules, MaxAccessRules)
	}
}

// filled returns what p points to, after making it if it was nil, so that a decoder has somewhere to write.
func filled[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}

// Statement is what a signer signs to approve the change.
func (k *Change) Statement(network Hash) Statement {
	whole := codec.Func(func(c *codec.Coder) { CodeChange(c, &k) })
	switch k.form() {
	case recoveryChange:
		return NewStatement("approve recovery", network, whole)
	case settingsChange:
		return NewStatement("approve settings", network, whole)
	default:
		return NewStatement("approve change", network, k)
	}
}
