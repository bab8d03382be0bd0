package proposal

import (
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
)

// ErrUnbound refuses tags for a machine whose entry has no room for them yet.
var ErrUnbound = errors.New("machines can have tags only once support for agents of 0.8.0 has ended")

// A Tagging is an operator's wish for all the tags of one machine.
type Tagging struct {
	Machine trust.Target `json:"machine"`
	Tags    []string     `json:"tags"`
}

// Retags returns what a head lacks of some wishes.
func Retags(head *trust.State, wanted []Tagging) (retags []trust.Retag, _ error) {
	for _, w := range wanted {
		ids, err := head.Settings().FindTags(w.Tags)
		binding, tags := head.Entry(w.Machine.Slot).Binding, trust.TagSet(ids...)
		switch {
		case err != nil:
			return nil, err
		case !head.Holds(w.Machine):
			return nil, fmt.Errorf("machine %s: %w", w.Machine.Identity, trust.ErrNoSuchMachine)
		case tags == binding.Tags:
		case !binding.Bound():
			return nil, ErrUnbound
		default:
			retags = append(retags, trust.Retag{Slot: w.Machine.Slot, Host: binding.Host, Identity: binding.Identity, Tags: tags})
		}
	}
	return retags, nil
}

// ApplyAccess adds the edit's access rules and changes of tags to a change.
func (e *Edit) ApplyAccess(head *trust.State, change *trust.Change) (err error) {
	next := change.Settings
	if next == nil {
		next = head.Settings()
	}
	if e.AccessRules != nil {
		if next, err = e.AccessRules.Apply(next, &change.Authority); err != nil {
			return err
		}
	}
	if change.Retags, err = Retags(head, e.Tags); err != nil {
		return err
	}
	if len(change.Retags) > trust.MaxRetags {
		return fmt.Errorf("one proposal changes the tags of at most %d machines", trust.MaxRetags)
	}
	if len(change.Retags) > 0 || !next.Equal(head.Settings()) {
		change.Settings = next.Clone()
	}
	return nil
}
