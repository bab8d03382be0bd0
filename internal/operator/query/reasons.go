package query

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A reason may be sealed after the statement that signs it. So each machine of a statement with a motive
// gets one event of the kind `note`, in the first block by which the log has both.

const kindNote = "note"

// noteEvents returns a block's, without their numbers.
func (v View) noteEvents(height uint64, entries []trust.Entry) (events []event, _ error) {
	var arrived []trust.Hash
	for i := range entries {
		e := &entries[i]
		motive, reason := e.Update.Motive(), ledger.ReasonIn(e)
		digest := motive.Reason
		if reason != nil {
			digest = reason.Digest()
		}
		known, since, err := v.Ledger.Reason(digest)
		if err != nil {
			return nil, err
		}
		if known != nil && since == height && !slices.Contains(arrived, digest) {
			arrived = append(arrived, digest)
		}
		if motive != (trust.Motive{}) && (digest == trust.Hash{} || known != nil && since <= height) {
			if events, err = v.appendNotes(events, height, e); err != nil {
				return nil, err
			}
		}
	}
	for _, digest := range arrived {
		err := v.eachUnexplained(digest, height, func(at uint64, e *trust.Entry) (err error) {
			events, err = v.appendNotes(events, at, e)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return events, nil
}

// eachUnexplained visits the statements below a height that were sealed without the reason which they sign.
func (v View) eachUnexplained(digest trust.Hash, below uint64, visit func(height uint64, e *trust.Entry) error) error {
	heights, err := v.Ledger.Unexplained(digest)
	for _, height := range heights {
		if err != nil || height >= below {
			break
		}
		var block *trust.Applied
		block, err = v.Ledger.Decoded(height)
		for i := 0; err == nil && i < len(block.Entries); i++ {
			if e := &block.Entries[i]; e.Update.Motive().Reason == digest {
				err = visit(height, e)
			}
		}
	}
	return err
}

func (v View) appendNotes(events []event, height uint64, e *trust.Entry) ([]event, error) {
	acts, err := v.machineEvents(height, e)
	for _, act := range acts {
		act.Kind, act.Detail = kindNote, "on its "+nounOf(&e.Update)
		events = append(events, act)
	}
	return events, err
}

// nounOf names what an update with a motive does.
func nounOf(u *trust.Update) string {
	if ledger.Did(u, 0) == trust.KindAmend {
		return "change of tags, name or depot"
	}
	return actOf(u, 0).Noun()
}

// actOf returns what an item of a revocation, suspension, resumption or reinstatement does.
func actOf(u *trust.Update, item int) control.Act {
	return map[trust.Kind]control.Act{trust.KindSuspend: control.Suspend, trust.KindResume: control.Resume, trust.KindReinstate: control.Reinstate}[ledger.Did(u, item)]
}

// reasonItems are the items of a reason that was logged by itself.
func (v View) reasonItems(height uint64, reason *trust.Reason) (items []string) {
	text := (&control.Note{Motive: control.Motive{Reason: reason.Text, Actor: reason.Actor}}).String()
	_ = v.eachUnexplained(reason.Digest(), height, func(at uint64, e *trust.Entry) error { // the reason is shown in any case
		acts, err := v.machineEvents(at, e)
		for _, act := range acts {
			items = append(items, "on the "+nounOf(&e.Update)+" of "+act.Name+": "+text)
		}
		return err
	})
	if len(items) == 0 {
		return []string{text}
	}
	return items
}
