package trust

import "meshlock/internal/core/codec"

// Before version 4 of the rules a change had no warrant, and its approvers signed all of its bytes.
// The switch to version 4 is still such a change.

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

// CodeChange codes in the old form a change that may be nil, with its Recovery or its Settings.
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
		c.Bytes(new([]byte), 0) // the place of access rules, which version 3 never had
	}
}

// Statement is what a signer signs to approve the change in the old form.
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
