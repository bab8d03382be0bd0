package query

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A signer's removal changes the standing of machines that its block does not list. This file gives each of them an event.

const (
	kindCutOff = control.StateCutOff
	// kindReinstate is for a machine that a corrected cut-off lets in again, as for one whose revocation is undone.
	kindReinstate = "reinstate"
)

// standingEvents returns a block's changes of standing, at most one for each machine. Each is numbered
// by its machine's slot, counted from an index, so servers agree on it even if one has lost another machine's credential.
func (v View) standingEvents(header *trust.Header, entries []trust.Entry, from uint32, turn Turn) (events []event, _ error) {
	authority := &v.head.OpeningOf(header.Epoch).Summary.Authority
	for i := range entries {
		switch u := &entries[i].Update; u.Kind {
		case trust.KindChange:
			moved, err := v.movedBy(u, authority, header.Height, turn)
			if err != nil {
				return nil, err
			}
			authority = &u.Change.Authority
			events = slices.Concat(events, moved, v.keptBy(&entries[i]))
		case trust.KindRestore, trust.KindReclaim: // if it was cut off while it was unknown, nobody could be told then
			if entries[i].Outcomes[0].Refusal == 0 && isCutOff(authority, u.Credential) {
				events = append(events, event{Event: control.Event{Kind: kindCutOff}}.about(u.Credential))
			}
		}
	}
	for i := range events {
		events[i].ID.Index = from + events[i].machine.Slot
	}
	slices.Reverse(events) // so that a machine's last change stays
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.ID.Index, b.ID.Index) })
	return slices.CompactFunc(events, func(a, b event) bool { return a.ID == b.ID }), nil
}

// changesStanding reports whether standingEvents may have any for an entry.
func changesStanding(e trust.Entry) bool {
	return e.Update.Kind == trust.KindChange || e.Update.Kind == trust.KindRestore || e.Update.Kind == trust.KindReclaim
}

func isCutOff(a *trust.Authority, k *trust.Credential) bool {
	return errors.Is(a.Honours(k), trust.ErrVouchCutOff)
}

func (v View) changeEvent(kind string, change *trust.Update, k *trust.Credential) event {
	return event{Event: control.Event{Kind: kind, By: Deciders(v.head.Authority(), change)}}.about(k)
}

// keptBy returns an event for each machine that a change vouches for again.
func (v View) keptBy(change *trust.Entry) (events []event) {
	for _, outcome := range change.Outcomes {
		if outcome.Refusal == 0 && outcome.Old != nil {
			events = append(events, v.changeEvent(trust.KindRevouch.String(), &change.Update, outcome.Old))
		}
	}
	return events
}

// movedBy returns an event for each machine whose vouch a change at some height ended or made to count again, or from which it took tags.
func (v View) movedBy(change *trust.Update, before *trust.Authority, height uint64, turn Turn) (events []event, _ error) {
	after := &change.Change.Authority
	if len(before.NewHandOvers(after)) == 0 {
		return nil, nil
	}
	untagged, err := v.Ledger.Untagged(height)
	if err != nil {
		return nil, err
	}
	members, err := v.membersAt(height, turn)
	for _, k := range members {
		if was, is := isCutOff(before, k), isCutOff(after, k); is && !was {
			events = append(events, v.changeEvent(kindCutOff, change, k))
		} else if was && !is {
			events = append(events, v.changeEvent(kindReinstate, change, k))
		} else if _, found := slices.BinarySearch(untagged, k.Slot); found {
			e := v.changeEvent(trust.KindAmend.String(), change, k)
			e.Detail = k.Name + " loses the tags that a stolen signer gave it"
			events = append(events, e)
		}
	}
	return events, err
}

// membersAt returns the machines that were in the roster after a block, each with the vouch that it had then, if that is known.
func (v View) membersAt(height uint64, turn Turn) (members []*trust.Credential, _ error) {
	machines, earlier, err := turn.search(func(m ledger.Machine) bool { return m.End == nil || m.End.Height > height })
	if err != nil {
		return nil, err
	}
	replaced := map[uint64]map[trust.PublicKey]*trust.Credential{}
	for _, m := range machines {
		k := cmp.Or(earlierOf(earlier, m), m.Credential)
		if k.StandsIn() || k.Admitted > height {
			continue
		}
		for k != nil && k.Vouched > height {
			if replaced[k.Vouched] == nil {
				if replaced[k.Vouched], err = v.replacedIn(k.Vouched); err != nil {
					return nil, err
				}
			}
			k = replaced[k.Vouched][k.Identity]
		}
		if k != nil {
			members = append(members, k)
		}
	}
	return members, nil
}

// replacedIn returns, by identity, the credentials from before a block of the machines that it changed. A lost block has none.
func (v View) replacedIn(height uint64) (map[trust.PublicKey]*trust.Credential, error) {
	replaced := map[trust.PublicKey]*trust.Credential{}
	if v.Ledger.GapAt(height) != nil {
		return replaced, nil
	}
	block, err := v.Ledger.Block(height)
	if err != nil {
		return nil, err
	}
	entries, err := block.Entries()
	for i := range entries {
		for _, outcome := range entries[i].Outcomes {
			if k := outcome.Old; k != nil && k.Vouched < height {
				replaced[k.Identity] = k
			}
		}
	}
	return replaced, err
}
