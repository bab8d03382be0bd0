// Package amend turns an operator's wishes for machines' tags, names and depots into an amendment. It signs nothing.
package amend

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/view"
)

// A Wish states a result for one machine, so repeating one that has taken effect changes nothing.
type Wish struct {
	Machine trust.Target `json:"machine"`
	// Clear takes off every tag, and then Remove and Add take off and give some, by name.
	Clear  bool     `json:"clear,omitempty"`
	Remove []string `json:"remove,omitempty"`
	Add    []string `json:"add,omitempty"`
	// Name and Depot stay as they are if they are empty.
	Name  string `json:"name,omitempty"`
	Depot string `json:"depot,omitempty"`
}

// A Plan has the machines that some wishes would change, by slot, and what becomes of each.
type Plan struct {
	Machines []trust.Credential
	Amends   []trust.Amend
}

// Resolve works out a plan at the signer's head. It fails if any wish cannot be met, even with approvals.
func Resolve(v *view.View, wishes []Wish) (plan Plan, _ error) {
	if !v.Head().Settings().OldAgentsEnded {
		return Plan{}, trust.ErrOldAgents
	}
	wishes = slices.SortedFunc(slices.Values(wishes), func(a, b Wish) int { return cmp.Compare(a.Machine.Slot, b.Machine.Slot) })
	names := map[string]bool{}
	for i, wish := range wishes {
		k := v.Ledger.Directory().Meant(v.Latest(wish.Machine))
		if k == nil {
			return Plan{}, v.Unknown(wish.Machine)
		}
		name := trust.FoldName(wish.Name)
		if i > 0 && wishes[i-1].Machine == wish.Machine || names[name] {
			return Plan{}, fmt.Errorf("%w: the machine %q, or its new name, is given twice", trust.ErrMalformed, k.Name)
		}
		names[name] = name != ""
		m, changes, err := wish.resolve(v.Head(), k)
		if err == nil && changes {
			err = Check(v, &m, k)
		}
		if err != nil {
			return Plan{}, err
		} else if changes {
			plan.Machines, plan.Amends = append(plan.Machines, *k), append(plan.Amends, m)
		}
	}
	return plan, nil
}

func (w *Wish) resolve(head *trust.State, k *trust.Credential) (_ trust.Amend, changes bool, _ error) {
	had := tagsOf(head, k)
	tags, err := w.over(head, had)
	if err != nil {
		return trust.Amend{}, false, err
	} else if !tags.Valid() {
		return trust.Amend{}, false, fmt.Errorf("%w: %q would have over %d tags", trust.ErrMalformed, k.Name, trust.MaxMachineTags)
	}
	var label trust.Label
	if w.Name != k.Name {
		label.Name = w.Name
	}
	if w.Depot != k.Depot {
		label.Depot = w.Depot
	}
	return head.NewAmend(k.Target(), tags, label), tags != had || label != trust.Label{}, nil
}

// Contests reports whether a machine is as wished, and would not be after an amendment that can still take effect.
func (w *Wish) Contests(v *view.View, m *trust.Amend) bool {
	head, k := v.Head(), v.Ledger.Directory().Ref(m.Machine)
	if k == nil || head.Roster.Entry(k.Slot).Binding.Amended != m.After {
		return false
	}
	_, changes, err := w.resolve(head, k)
	wished, _ := w.over(head, m.Tags)
	label := m.Over(k.Label())
	return err == nil && !changes && (wished != m.Tags || trust.Label{Name: cmp.Or(w.Name, label.Name), Depot: cmp.Or(w.Depot, label.Depot)} != label)
}

// over returns the tags that the wish makes of some.
func (w *Wish) over(head *trust.State, tags roster.Tags) (roster.Tags, error) {
	removed, removeErr := head.Settings().FindTags(w.Remove)
	added, addErr := head.Settings().FindTags(w.Add)
	if w.Clear {
		removed = tags
	}
	return tags.Without(removed).With(added), cmp.Or(removeErr, addErr)
}

func tagsOf(head *trust.State, k *trust.Credential) roster.Tags {
	return head.Roster.Entry(k.Slot).Binding.Tags
}

// Check says why a machine cannot be amended so, whoever agrees to it.
func Check(v *view.View, m *trust.Amend, k *trust.Credential) error {
	err := cmp.Or(v.Head().CheckAmend(m, k), admit.CheckLabel(v.Ledger.Ledger, m.Label))
	if m.Name != "" && slices.ContainsFunc(v.Ledger.Named(m.Name), func(other ledger.Machine) bool { return other.Slot != k.Slot }) {
		err = cmp.Or(err, error(trust.ErrNameTaken))
	}
	if err != nil {
		return fmt.Errorf("machine %q: %w", k.Name, err)
	}
	return nil
}

// CheckAlone fails with trust.ErrTooFewApprovals if the plan touches a tag that a signer may not grant.
func (p *Plan) CheckAlone(v *view.View, signer trust.SignerID) error {
	for i, k := range p.Machines {
		m := &p.Amends[i]
		touched := m.Touches(tagsOf(v.Head(), &k))
		if m.Name != "" && !k.HasName(m.Name) {
			touched = touched.With(v.Ledger.TagsOfName(m.Name))
		}
		if err := v.Head().Settings().CheckGrant(signer, touched); err != nil {
			return fmt.Errorf("%w: machine %q: %w", trust.ErrTooFewApprovals, k.Name, err)
		}
	}
	return nil
}

// Done reports whether a machine has all that an amendment gives it.
func Done(head *trust.State, m *trust.Amend, k *trust.Credential) bool {
	return tagsOf(head, k) == m.Tags && m.Over(k.Label()) == k.Label()
}
