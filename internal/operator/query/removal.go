package query

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/theft"
	"meshlock/internal/role/signer/view"
)

// NotesOnRemoval says what a change does to the access that the signers which it removes have given.
func (v View) NotesOnRemoval(change *trust.Change) []string {
	return slices.Concat(v.leftoversInRemoval(change), v.tagsInRemoval(change), v.labelsInRemoval(change))
}

// leftoversInRemoval names the machines that have access from a stolen key, although the roster does not show that.
func (v View) leftoversInRemoval(change *trust.Change) (lines []string) {
	left, doubted, err := theft.Foretell(v.Ledger, v.head.Authority(), change)
	if err != nil {
		return []string{fmt.Sprintf("CHECK on another signer what the stolen key did after the cut-off: %v.", err)}
	}
	var reinstated, resumed []*trust.Credential
	for _, l := range left {
		if l.Reinstated {
			reinstated = append(reinstated, l.Credential)
		} else if l.Resumed {
			resumed = append(resumed, l.Credential)
		}
		if l.Tags != "" && l.Since <= v.head.Summary.Recovered() {
			lines = append(lines, fmt.Sprintf("LEAVE the tags %q on %q, though the stolen key gave them before a recovery. Take them off with `meshlock tag`.", v.head.Settings().TagNames(l.Tags), l.Name))
		} else if l.Tags != "" {
			lines = append(lines, fmt.Sprintf("Take the tags %q off %q of depot %q, which got them after the cut-off and was then renamed or moved.", v.head.Settings().TagNames(l.Tags), l.Name, l.Depot))
		}
	}
	list := func(format string, machines []*trust.Credential) {
		if names, _ := view.Spell(machines); names != "" {
			lines = append(lines, fmt.Sprintf(format, names))
		}
	}
	list("Shut out the reinstated machines that the stolen key had vouched for after the cut-off, unless --keep names them: %s.", reinstated)
	list("Suspend again the machines that the stolen key resumed after the cut-off: %s.", resumed)
	list("CHECK these machines, and suspend any that should be out. Lost blocks hide whether the stolen key resumed them, and they stay in: %s.", doubted)
	return lines
}

// tagsInRemoval describes the tags that a removal takes off machines, and those with which it keeps machines in.
func (v View) tagsInRemoval(change *trust.Change) (lines []string) {
	settings := v.head.Settings()
	if len(settings.Tags) == 0 || len(v.head.Authority().NewHandOvers(&change.Authority)) == 0 {
		return nil
	}
	for slot := range v.head.Roster.Depots() {
		binding := v.head.Roster.Entry(slot).Binding
		if lost := binding.Tags.Without(change.Authority.HonouredTags(binding)); lost != "" {
			k := v.Ledger.InSlot(slot)
			lines = append(lines, fmt.Sprintf("Take the tags %q off %q of depot %q, which got them after the cut-off.", settings.TagNames(lost), k.Name, k.Depot))
			if change.Keeps(k.Target()) {
				lines = append(lines, fmt.Sprintf("INTERRUPT the traffic that those tags allow %q, although it is kept. Give them again afterwards, with `meshlock tag`.", k.Name))
			}
		}
	}
	for _, r := range change.Revouches {
		if tags := change.Authority.HonouredTags(v.head.Roster.Entry(r.Machine.Slot).Binding); tags != "" && v.head.Holds(r.Machine) {
			lines = append(lines, fmt.Sprintf("%q has the tags %q.", v.Ledger.InSlot(r.Machine.Slot).Name, settings.TagNames(tags)))
		}
	}
	return lines
}

// labelsInRemoval names the machines that a stolen key may have renamed or moved after its cut-off. The removal leaves them
// so, since the roster does not keep the earlier name or depot.
func (v View) labelsInRemoval(change *trust.Change) (lines []string) {
	for _, id := range v.head.Authority().NewHandOvers(&change.Authority) {
		handOver := change.Authority.HandOver(id)
		for slot := range v.head.Roster.Depots() {
			if !handOver.Stolen || v.head.Roster.Entry(slot).Binding.Amended <= handOver.CutOff.Height {
				continue
			}
			k := v.Ledger.InSlot(slot)
			switch was, known := v.labelBefore(k.Credential, id, handOver.CutOff.Height); {
			case !known:
				lines = append(lines, fmt.Sprintf("CHECK %q of depot %q: lost blocks hide who renamed or moved it after the cut-off, and it stays so.", k.Name, k.Depot))
			case was != k.Label():
				lines = append(lines, fmt.Sprintf("LEAVE %q in depot %q, though it was %q of depot %q until the stolen key changed that. Undo that afterwards, with `meshlock rename` or `meshlock move`.",
					k.Name, k.Depot, was.Name, was.Depot))
			}
		}
	}
	return lines
}

// labelBefore returns a machine's label before the first rename or move by a signer above a height, or else its present one.
func (v View) labelBefore(k *trust.Credential, by trust.SignerID, height uint64) (_ trust.Label, known bool) {
	was := k.Label()
	for k.Relabelled > height {
		block, err := v.Ledger.Decoded(k.Relabelled)
		if err != nil {
			return was, false
		}
		old, u := relabelling(block, k.Slot)
		if old == nil {
			return was, false
		}
		if k = old; u.Kind == trust.KindAmend && u.Signer == by {
			was = old.Label()
		}
	}
	return was, true
}

// relabelling returns the update by which a block renamed or moved a slot's machine, and the credential that it replaced.
func relabelling(block *trust.Applied, slot uint32) (*trust.Credential, *trust.Update) {
	for i := range block.Entries {
		e := &block.Entries[i]
		for _, o := range e.Outcomes {
			if e.Update.Amendment != nil && o.Refusal == 0 && o.Old != nil && o.Old.Slot == slot {
				return o.Old, &e.Update
			}
		}
	}
	return nil, nil
}
