package query

import (
	"encoding/base64"
	"encoding/hex"
	"path"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

const (
	// minKeyDigits is the shortest start of a key that may stand for it.
	minKeyDigits = 8
	hexDigits    = "0123456789abcdef"
)

// Machines lists the machines that match. Those that have gone are included
// only for a state that asks for them, or for a whole name or a key.
func (v View) Machines(q control.Query) (Answer[control.Machines], error) {
	filter, err := v.plan(q)
	if err != nil {
		return nil, err
	}
	search := v.Ledger.Search(filter)
	return func() (control.Machines, error) {
		found, err := search()
		if err == nil && len(q.Tokens) > 0 {
			found, err = v.Ledger.AdmittedBy(q.Tokens, found)
		}
		machines := make(control.Machines, 0, len(found))
		for _, m := range found {
			if described := v.Describe(m); q.State == "" || q.State == control.StateAny || q.State == described.State {
				machines = append(machines, described)
			}
		}
		return machines, err
	}, nil
}

func (v View) plan(q control.Query) (ledger.Filter, error) {
	filter := ledger.Filter{Depot: q.Depot}
	pattern, prefix := "", ""
	if strings.ContainsAny(q.Name, "*?") {
		pattern = strings.NewReplacer(`\`, `\\`, "[", `\[`, "/", "\x00").Replace(trust.FoldName(q.Name))
	} else {
		filter.Name = q.Name
	}
	if key, whole := parseKey(q.Key); whole {
		filter.Key = key
	} else if prefix = strings.ToLower(q.Key); q.Key != "" && !isKeyPrefix(prefix) {
		return filter, control.Errorf(control.Invalid, "a key is %d to 64 hexadecimal digits, or WireGuard's base64", minKeyDigits)
	}
	if q.Signer != "" {
		id, err := proposal.FindSigner(v.head.Authority(), q.Signer)
		if err != nil {
			return filter, err
		}
		filter.Voucher = &id
	}
	switch q.State {
	case "":
		filter.Former = filter.Name != "" || q.Key != ""
	case control.StateAny, control.StateRevoked, control.StateLeft:
		filter.Former = true
	case control.StateTrusted, control.StateCutOff, control.StateBlocked, control.StateUnknown:
	default:
		return filter, control.Errorf(control.Invalid, "no machine has the state %q", q.State).
			WithHint("the states are trusted, cut-off, blocked, unknown, revoked, left and any")
	}
	filter.Also = func(m ledger.Machine) bool {
		return (pattern == "" || matchName(pattern, m.Name)) && (prefix == "" || hasKeyPrefix(m, prefix))
	}
	return filter, nil
}

// matchName hides slashes, which path.Match would not let a wildcard cross.
func matchName(pattern, name string) bool {
	matched, _ := path.Match(pattern, strings.ReplaceAll(trust.FoldName(name), "/", "\x00"))
	return matched
}

func parseKey(text string) (key [32]byte, ok bool) {
	raw, err := hex.DecodeString(text)
	if err != nil {
		raw, err = base64.StdEncoding.DecodeString(text)
	}
	if err != nil || len(raw) != len(key) || [32]byte(raw) == key {
		return key, false
	}
	return [32]byte(raw), true
}

func isKeyPrefix(text string) bool {
	return len(text) >= minKeyDigits && len(text) <= 64 && strings.Trim(strings.ToLower(text), hexDigits) == ""
}

// hasKeyPrefix takes lower-case digits.
func hasKeyPrefix(m ledger.Machine, prefix string) bool {
	starts := func(key *[32]byte) bool {
		for i := range len(prefix) {
			if prefix[i] != hexDigits[key[i/2]>>(4-i%2*4)&15] {
				return false
			}
		}
		return true
	}
	return starts((*[32]byte)(&m.Identity)) || starts((*[32]byte)(&m.NodeKey))
}
