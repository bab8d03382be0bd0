package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"sync"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

// Machines lists the machines that match. Those that have gone are included
// only for a state that asks for them, or for a whole name or a key.
func (v View) Machines(q control.Query) (Answer[control.Machines], error) {
	find, err := v.matching(q)
	if err != nil {
		return nil, err
	}
	earlier := v.Ledger.Earlier()
	return func() (control.Machines, error) {
		found, err := find()
		if err == nil && len(q.Tokens) > 0 {
			wanted := make(map[trust.PublicKey]bool, len(q.Tokens))
			for _, token := range q.Tokens {
				wanted[token] = true
			}
			found, err = v.Ledger.AdmittedBy(func(token trust.PublicKey) bool { return wanted[token] }, found, earlier)
		}
		if q.Page.Limit > 0 {
			return v.describePage(found, q.State, q.Page), err
		}
		return v.describeAll(found, q.State), err
	}, nil
}

func (v View) matching(q control.Query) (func() ([]ledger.Machine, error), error) {
	filter, err := v.plan(q)
	if err != nil {
		return nil, err
	}
	return v.Ledger.Search(filter), nil
}

func (v View) describeAll(found []ledger.Machine, state string) control.Machines {
	machines := control.Machines{}
	if state == "" {
		machines = slices.Grow(machines, len(found))
	}
	for _, m := range found {
		if described := v.Describe(m); hasState(&described, state) {
			machines = append(machines, described)
		}
	}
	return machines
}

// describePage describes hardly more machines than the page holds.
func (v View) describePage(found []ledger.Machine, state string, page control.Page) control.Machines {
	type keyed struct {
		start uint64
		*ledger.Machine
	}
	later := make([]keyed, 0, len(found))
	for i := range found {
		m := &found[i]
		seen := len(page.Depots) == 0 || slices.ContainsFunc(page.Depots, func(depot string) bool { return admit.SameDepot(depot, m.Depot) })
		if seen && bytes.Compare(m.Identity[:], page.After[:]) > 0 {
			later = append(later, keyed{binary.BigEndian.Uint64(m.Identity[:]), m})
		}
	}
	slices.SortFunc(later, func(a, b keyed) int {
		if a.start != b.start { // which spares nearly every comparison a look at two credentials
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(a.Identity[:], b.Identity[:])
	})
	machines := control.Machines{}
	for ; len(later) > 0 && len(machines) < page.Limit; later = later[1:] {
		if described := v.Describe(*later[0].Machine); hasState(&described, state) {
			machines = append(machines, described)
		}
	}
	return machines
}

func hasState(m *control.Machine, state string) bool {
	return state == "" || state == control.StateAny || state == m.State
}

// restsOn reports whether a signer has vouched for a machine or backs it. It goes by a stand-in's earlier credential, unless that was cut off: only then can it have a new voucher.
func (v View) restsOn(signer trust.SignerID, m ledger.Machine, earlier *trust.Credential) (rests, known bool) {
	if earlier != nil && v.head.Authority().Honours(earlier) == nil {
		return earlier.RestsOn(signer), true
	}
	return m.RestsOn(signer), !m.StandsIn()
}

func isPattern(name string) bool { return strings.ContainsAny(name, "*?") }

func namePattern(name string) string {
	return strings.NewReplacer(`\`, `\\`, "[", `\[`, "/", "\x00").Replace(trust.FoldName(name))
}

func (v View) plan(q control.Query) (ledger.Filter, error) {
	filter := ledger.Filter{Depot: q.Depot}
	pattern, prefix := "", ""
	if isPattern(q.Name) {
		pattern = namePattern(q.Name)
	} else {
		filter.Name = q.Name
	}
	if key, whole := parseKey(q.Key); whole {
		filter.Key = key
	} else if prefix = strings.ToLower(q.Key); q.Key != "" && !isKeyPrefix(prefix) {
		return filter, control.Errorf(control.Invalid, "a key is %d to 64 hexadecimal digits, or WireGuard's base64", minKeyDigits)
	}
	var signer *trust.SignerID
	if q.Signer != "" {
		id, err := proposal.FindSigner(v.head.Authority(), q.Signer)
		if err != nil {
			return filter, err
		}
		signer = &id
	}
	switch q.State {
	case "":
		filter.Former = filter.Name != "" || q.Key != ""
	case control.StateAny, control.StateRevoked, control.StateLeft:
		filter.Former = true
	case control.StateTrusted, control.StateCutOff, control.StateBlocked, control.StateSuspended, control.StateReinstated, control.StateUnknown:
	default:
		return filter, control.Errorf(control.Invalid, "no machine has the state %q", q.State).
			WithHint("the states are trusted, cut-off, blocked, suspended, reinstated, unknown, revoked, left and any")
	}
	hasTags, err := v.tagFilter(q)
	if err != nil {
		return filter, err
	}
	earlier, inDoubt := v.Ledger.Earlier(), v.shortFormInDoubt(q.Depot)
	filter.Also = func(m ledger.Machine) bool {
		if q.State == control.StateBlocked && !v.denials.Blocks(m.Target()) && v.denials.Refuses(m.Credential) == nil {
			return false // the dashboard asks this at each refresh
		}
		if m.Nameless() && inDoubt() { // Unsure has it
			return false
		}
		k := earlierOf(earlier, m)
		if signer != nil {
			if rests, known := v.restsOn(*signer, m, k); !known || !rests {
				return false
			}
		}
		return (pattern == "" || matchName(pattern, m.Name)) && (prefix == "" || hasKeyPrefix(m, k, prefix)) && hasTags(m)
	}
	return filter, nil
}

// shortFormInDoubt reports, when first needed, whether a known depot has the short form of a name. A machine of which
// only that form is known may then be in the known depot, or in one that began in lost blocks.
func (v View) shortFormInDoubt(depot string) func() bool {
	if depot == "" || v.head.Summary.Recovered() == 0 {
		return func() bool { return false }
	}
	short, machines := trust.DepotOf(depot), v.Ledger.Credentials()
	return sync.OnceValue(func() bool {
		for k := range machines {
			if !(ledger.Machine{Credential: k}).Nameless() && trust.DepotOf(k.Depot) == short {
				return true
			}
		}
		return false
	})
}

// matchName hides slashes, which path.Match would not let a wildcard cross.
func matchName(pattern, name string) bool {
	matched, _ := path.Match(pattern, strings.ReplaceAll(trust.FoldName(name), "/", "\x00"))
	return matched
}
