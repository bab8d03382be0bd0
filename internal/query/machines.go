package query

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"

	"meshlock/internal/control"
	"meshlock/internal/ledger"
	"meshlock/internal/proposal"
	"meshlock/internal/trust"
)

// minKeyDigits is the shortest start of a key that may stand for it.
const minKeyDigits = 8

// Machines lists the machines that match. Those that have gone are included
// only for a state that asks for them, or for a whole name or a key.
func (v View) Machines(q control.Query) ([]control.Machine, error) {
	filter, matches, err := v.plan(q)
	if err != nil {
		return nil, err
	}
	found, err := v.Ledger.Machines(filter)
	if err != nil {
		return nil, err
	}
	machines := make([]control.Machine, 0, min(len(found), 1024))
	for _, m := range found {
		if !matches(m) {
			continue
		}
		if described := v.Describe(m); q.State == "" || q.State == control.StateAny || q.State == described.State {
			machines = append(machines, described)
		}
	}
	return machines, nil
}

// plan splits a query into what the ledger can look up, and the rest.
func (v View) plan(q control.Query) (ledger.Filter, func(ledger.Machine) bool, error) {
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
		return filter, nil, control.Errorf(control.Invalid, "a key is %d to 64 hexadecimal digits, or WireGuard's base64", minKeyDigits)
	}
	if q.Signer != "" {
		id, err := proposal.FindSigner(v.Ledger.State().Authority(), q.Signer)
		if err != nil {
			return filter, nil, err
		}
		filter.Voucher = &id
	}
	switch q.State {
	case "":
		filter.Former = filter.Name != "" || q.Key != ""
	case control.StateAny, control.StateRevoked, control.StateLeft:
		filter.Former = true
	case control.StateTrusted, control.StateCutOff, control.StateBlocked:
	default:
		return filter, nil, control.Errorf(control.Invalid, "no machine has the state %q", q.State).
			WithHint("the states are trusted, cut-off, blocked, revoked, left and any")
	}
	return filter, func(m ledger.Machine) bool {
		return (pattern == "" || matchName(pattern, m.Name)) && (prefix == "" || hasKeyPrefix(m, prefix))
	}, nil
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
	return len(text) >= minKeyDigits && len(text) <= 64 && strings.Trim(strings.ToLower(text), "0123456789abcdef") == ""
}

func hasKeyPrefix(m ledger.Machine, prefix string) bool {
	return strings.HasPrefix(m.Identity.String(), prefix) || strings.HasPrefix(m.NodeKey.String(), prefix)
}

// Resolve finds the machine that each text names: by name, mesh address, or
// identity or node key. A name that has passed from one machine to another
// stands for the latest. A text that could mean two machines means neither.
func (v View) Resolve(texts []string) ([]control.Resolution, error) {
	r := resolver{View: v}
	resolutions := make([]control.Resolution, len(texts))
	for i, text := range texts {
		found, err := r.candidates(text)
		if err != nil {
			return nil, err
		}
		switch len(found) {
		case 0:
			resolutions[i].Problem = fmt.Sprintf("no machine has the name, key or mesh address %q", text)
		case 1:
			if len(texts) <= control.MaxExplained {
				resolutions[i].Machine = new(v.explain(found[0]))
			} else {
				resolutions[i].Machine = new(v.Describe(found[0]))
			}
		default:
			resolutions[i].Problem = fmt.Sprintf("%q could be %s (identity %s) or %s (identity %s); give the whole identity",
				text, found[0].Name, found[0].Identity, found[1].Name, found[1].Identity)
		}
	}
	return resolutions, nil
}

// A resolver reads the whole directory at most once, however many texts it is given.
type resolver struct {
	View
	names map[string]ledger.Machine
	keys  map[[minKeyDigits / 2]byte][]ledger.Machine
}

func (r *resolver) candidates(text string) (found []ledger.Machine, err error) {
	add := func(m ledger.Machine) {
		if m.Credential != nil && !slices.ContainsFunc(found, func(f ledger.Machine) bool { return f.Identity == m.Identity }) {
			found = append(found, m)
		}
	}
	directory := r.Ledger.Directory()
	if key, whole := parseKey(text); whole {
		if found, err = r.Ledger.Machines(ledger.Filter{Key: key, Former: true}); err != nil || len(found) > 0 {
			return found, err // a key that exists outranks a machine that took it for a name
		}
	}
	add(ledger.Machine{Credential: directory.ByName(text)})
	named := len(found) > 0
	if address, err := netip.ParseAddr(text); err == nil {
		if slot, ok := trust.SlotOf(address); ok {
			add(ledger.Machine{Credential: directory.Slot(slot)})
		}
	}
	if len(found) > 0 && !isKeyPrefix(text) {
		return found, nil
	}
	if err := r.index(); err != nil {
		return nil, err
	}
	if !named {
		add(r.names[trust.FoldName(text)])
	}
	if isKeyPrefix(text) {
		start, _ := hex.DecodeString(text[:minKeyDigits])
		for _, m := range r.keys[[minKeyDigits / 2]byte(start)] {
			if hasKeyPrefix(m, strings.ToLower(text)) {
				add(m)
			}
		}
	}
	return found, nil
}

func (r *resolver) index() error {
	if r.names != nil {
		return nil
	}
	all, err := r.Ledger.Machines(ledger.Filter{Former: true})
	if err != nil {
		return err
	}
	r.names, r.keys = map[string]ledger.Machine{}, make(map[[minKeyDigits / 2]byte][]ledger.Machine, 2*len(all))
	for _, m := range slices.Backward(all) {
		if m.End != nil {
			r.names[trust.FoldName(m.Name)] = m
		}
		for _, key := range [][32]byte{m.Identity, m.NodeKey} {
			start := [minKeyDigits / 2]byte(key[:])
			r.keys[start] = append(r.keys[start], m)
		}
	}
	return nil
}
