package proposal

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
)

// minKeyPrefix is the fewest hexadecimal digits that may stand for a key.
const minKeyPrefix = 8

// ErrUnknown means that an edit names a signer or replica that the authority does not have.
var ErrUnknown = errors.New("no such")

// ErrAmbiguous means that several signers have had a name.
var ErrAmbiguous = errors.New("could be more than one signer")

// An Edit is an operator's wish for the authority. It states results rather than
// steps, so applying one that has already taken effect changes nothing.
type Edit struct {
	AddSigners []trust.Signer    `json:"add_signers,omitempty"`
	Remove     []Removal         `json:"remove,omitempty"`
	Votes      map[string]uint16 `json:"votes,omitempty"`
	Refill     []string          `json:"refill,omitempty"`
	// Release names the signers, current or removed, whose tickets are burnt.
	Release []string `json:"release,omitempty"`
	// Dismiss ends the approved revocations and removals that are stale.
	Dismiss bool `json:"dismiss,omitempty"`

	// Tolerance and Approvals go back to their defaults if negative.
	Tolerance *int    `json:"tolerance,omitempty"`
	Approvals *int    `json:"approvals,omitempty"`
	Budget    *uint32 `json:"budget,omitempty"`
	// Rules switches to that version of the log's rules.
	Rules *uint32 `json:"rules,omitempty"`

	// ReturnsPerDay goes back to its default if negative.
	ReturnsPerDay *int `json:"returns_per_day,omitempty"`
	// ExpireAfter and ExpireRate are as in the settings.
	ExpireAfter *uint64 `json:"expire_after_seconds,omitempty"`
	ExpireRate  *uint8  `json:"expire_rate,omitempty"`
	// EndOldAgents ends support for agents of 0.9.1.
	EndOldAgents bool `json:"end_old_agents,omitempty"`
	// Reserve and Unreserve add and remove ranges from which no new machine gets its mesh address.
	Reserve   []netip.Prefix `json:"reserve,omitempty"`
	Unreserve []netip.Prefix `json:"unreserve,omitempty"`

	// Access replaces the tags and the access rules.
	Access *Access `json:"access,omitempty"`

	// SetRelays adds relays or replaces their addresses, and DropRelays are the identities of those to remove.
	SetRelays  []trust.Relay     `json:"set_relays,omitempty"`
	DropRelays []trust.PublicKey `json:"drop_relays,omitempty"`

	// Disablements replaces the whole set.
	Disablements []trust.Hash `json:"disablements,omitempty"`
	// DropReplicas are addresses or keys. One of SetReplicas whose key is known is moved.
	DropReplicas    []string            `json:"drop_replicas,omitempty"`
	DropAllReplicas bool                `json:"drop_all_replicas,omitempty"`
	SetReplicas     []trust.Coordinator `json:"set_replicas,omitempty"`
}

// A Removal retires a signer, or removes a stolen one.
type Removal struct {
	Signer string `json:"signer"`
	Stolen bool   `json:"stolen,omitempty"`
	// A stolen signer's cut-off is a height, or the last head sealed before a time.
	CutOff *uint64   `json:"cut_off,omitempty"`
	Before time.Time `json:"before,omitzero"`
	// Keep are machines vouched for after the cut-off that are known to be good.
	Keep []trust.Target `json:"keep,omitempty"`
	// Release lets back in the machines that the signer has denied, which are otherwise revoked first.
	Release bool `json:"release,omitempty"`
}

// Apply returns the change that an edit asks for, but for its hand-overs, which
// need the log and a successor's key.
func (e *Edit) Apply(current *trust.Authority) (*trust.Change, error) {
	change := &trust.Change{Authority: current.Next()}
	next := &change.Authority
	for _, signer := range e.AddSigners {
		if id, known := next.Find(signer.SigningKey); !known || next.Active(id) == nil {
			next.Signers = append(next.Signers, signer)
		} else if held := &next.Signers[id]; held.Name != signer.Name || held.SealingKey != signer.SealingKey || held.Votes != signer.Votes {
			return nil, fmt.Errorf("%w: that key is a signer already, as %q with a weight of %d; `signer votes` changes the weight", trust.ErrBadAuthority, held.Name, held.Votes)
		}
	}
	for name, votes := range e.Votes {
		id, err := findCurrent(next, name)
		if err != nil {
			return nil, err
		}
		next.Signers[id].Votes = votes
	}
	for _, name := range e.Refill {
		id, err := findCurrent(next, name)
		if err != nil {
			return nil, err
		}
		change.Refill = append(change.Refill, id)
	}
	released := slices.Clone(e.Release)
	for _, removal := range e.Remove {
		if removal.Release {
			released = append(released, removal.Signer)
		}
	}
	for _, name := range released {
		id, err := FindSigner(current, name)
		if err != nil {
			return nil, err
		}
		change.Burn = append(change.Burn, id)
	}
	slices.Sort(change.Refill)
	slices.Sort(change.Burn)
	change.Refill, change.Burn, change.Dismiss = slices.Compact(change.Refill), slices.Compact(change.Burn), e.Dismiss
	if len(e.Disablements) > 0 {
		next.Disablements = e.Disablements
	}
	return change, errors.Join(e.SetPolicy(&next.Policy), e.setReplicas(next))
}

// SetPolicy applies the edit to a policy.
func (e *Edit) SetPolicy(policy *trust.Policy) error {
	const limit = 1 << 15
	if e.Tolerance != nil {
		if *e.Tolerance > limit {
			return fmt.Errorf("%w: a tolerance of %d is too high", trust.ErrBadAuthority, *e.Tolerance)
		}
		policy.FixedTolerance, policy.Tolerance = *e.Tolerance >= 0, uint32(max(0, *e.Tolerance))
	}
	if e.Approvals != nil {
		if *e.Approvals == 0 || *e.Approvals > limit {
			return fmt.Errorf("%w: a change cannot need %d approvals", trust.ErrBadAuthority, *e.Approvals)
		}
		policy.Approvals = uint16(max(0, *e.Approvals))
	}
	if e.Rules != nil {
		if *e.Rules > trust.Rules {
			return fmt.Errorf("%w: this release knows the rules only up to version %d", trust.ErrBadAuthority, trust.Rules)
		}
		policy.Rules = *e.Rules
	}
	if e.Budget != nil {
		policy.Budget = *e.Budget
	}
	return nil
}

// ApplySettings returns the settings that an edit asks for, or nil if they are the current ones.
func (e *Edit) ApplySettings(head *trust.Summary) *trust.Settings {
	current, next := head.NextSettings(), head.NextSettings()
	next.OldAgentsEnded = next.OldAgentsEnded || e.EndOldAgents
	if e.ReturnsPerDay != nil {
		next.FixedReturns, next.ReturnsPerDay = *e.ReturnsPerDay >= 0, uint32(min(max(0, *e.ReturnsPerDay), math.MaxInt32))
	}
	next.ExpireAfter, next.ExpireRate = *cmp.Or(e.ExpireAfter, &next.ExpireAfter), *cmp.Or(e.ExpireRate, &next.ExpireRate)
	next.Reserved = slices.DeleteFunc(next.Reserved, func(p netip.Prefix) bool { return slices.Contains(e.Unreserve, p) })
	for _, reserved := range e.Reserve {
		if !slices.Contains(next.Reserved, reserved) {
			next.Reserved = append(next.Reserved, reserved)
		}
	}
	next.Relays = slices.DeleteFunc(next.Relays, func(r trust.Relay) bool { return slices.Contains(e.DropRelays, r.Machine.Identity) })
	for _, relay := range e.SetRelays {
		if at := slices.IndexFunc(next.Relays, func(r trust.Relay) bool { return r.Machine.Slot == relay.Machine.Slot }); at >= 0 {
			next.Relays[at] = relay
		} else {
			next.Relays = append(next.Relays, relay)
		}
	}
	if e.Access != nil {
		next.Tags = e.Access.Tags
		next.SetAccess(string(e.Access.Rules))
	}
	if next.Equal(current) {
		return nil
	}
	return next
}

func (e *Edit) setReplicas(next *trust.Authority) error {
	if e.DropAllReplicas {
		next.Coordinators = nil
	}
	held := func(k trust.Coordinator) bool { return slices.Contains(next.Coordinators, k) }
	replaced := len(e.SetReplicas) > 0 && !slices.ContainsFunc(e.SetReplicas, func(k trust.Coordinator) bool { return !held(k) })
	for _, name := range e.DropReplicas {
		at := slices.IndexFunc(next.Coordinators, func(k trust.Coordinator) bool { return k.Address == name || NamesKey(name, k.Key) })
		if at >= 0 && !slices.Contains(e.SetReplicas, next.Coordinators[at]) {
			next.Coordinators = slices.Delete(next.Coordinators, at, at+1)
		} else if at < 0 && !replaced {
			return fmt.Errorf("%w replica: %q", ErrUnknown, name)
		}
	}
	for _, replica := range e.SetReplicas {
		if at := slices.IndexFunc(next.Coordinators, func(k trust.Coordinator) bool { return k.Key == replica.Key }); at >= 0 {
			next.Coordinators[at] = replica
		} else {
			next.Coordinators = append(next.Coordinators, replica)
		}
	}
	return nil
}

// ChangesNothing reports whether a change would only start a new epoch.
func ChangesNothing(current *trust.Authority, change *trust.Change) bool {
	same := current.Next()
	return same.Hash() == change.Authority.Hash() && len(change.Refill)+len(change.Burn)+len(change.Revouches) == 0 &&
		!change.Dismiss && change.Recovery == nil && change.Settings == nil
}

// FindSigner finds a signer, current or removed, by name or by the start of a key. A removed
// signer's name may have been taken again, and then means neither.
func FindSigner(a *trust.Authority, name string) (trust.SignerID, error) {
	var found trust.SignerID
	var meanings []string
	for id, s := range a.Signers {
		if NamesSigner(name, s) {
			state := "current"
			if s.HandOver != nil {
				state = "removed"
			}
			found, meanings = trust.SignerID(id), append(meanings, fmt.Sprintf("%.16s (%s)", s.SigningKey, state))
		}
	}
	switch len(meanings) {
	case 0:
		return 0, fmt.Errorf("%w signer: %q", ErrUnknown, name)
	case 1:
		return found, nil
	}
	return 0, fmt.Errorf("%q %w: %s; give its key", name, ErrAmbiguous, strings.Join(meanings, " or "))
}

func findCurrent(a *trust.Authority, name string) (trust.SignerID, error) {
	for _, id := range a.ActiveIDs() {
		if trust.FoldName(a.Signers[id].Name) == trust.FoldName(name) {
			return id, nil
		}
	}
	id, err := FindSigner(a, name)
	if err == nil && a.Active(id) == nil {
		err = fmt.Errorf("%q: %w", name, trust.ErrNotSigner)
	}
	return id, err
}

// NamesSigner reports whether text is a signer's name or one of its keys.
func NamesSigner(text string, s trust.Signer) bool {
	return trust.FoldName(s.Name) == trust.FoldName(text) || NamesKey(text, s.SigningKey) || NamesKey(text, s.SealingKey)
}

// NamesKey reports whether text is a key, or enough of its start.
func NamesKey(text string, key trust.PublicKey) bool {
	return len(text) >= minKeyPrefix && strings.HasPrefix(key.String(), strings.ToLower(text))
}
