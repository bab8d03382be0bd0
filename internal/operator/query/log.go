package query

import (
	"fmt"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/protocol/ledger"
)

// maxLogEntries bounds one page, which holds up the node while it is read.
const maxLogEntries = 1000

// Log returns updates, newest first. It stops only between blocks, so it may
// return more than the limit. The genesis is the entry at height 0.
func (v View) Log(request control.LogRequest) ([]control.LogEntry, error) {
	state := v.head
	height := state.Height()
	if request.Before > 0 {
		height = min(height, request.Before-1)
	}
	log, withdrawals := []control.LogEntry{}, v.newWithdrawalReader()
	for ; len(log) < min(request.Limit, maxLogEntries); height-- {
		if height == 0 {
			log = append(log, genesisEntry(state))
			break
		}
		if gap := v.Ledger.GapAt(height); gap != nil {
			log, height = append(log, v.gapEntry(gap)), gap.After+1
			continue
		}
		block, err := v.Ledger.Block(height)
		if err != nil {
			return nil, err
		}
		entries, err := block.Entries()
		if err != nil {
			return nil, err
		}
		for i := len(entries) - 1; i >= 0; i-- {
			withdrawals.note(len(log), &state.OpeningOf(block.Header.Epoch).Summary.Authority, &entries[i])
			log = append(log, v.logEntry(&block.Header, &entries[i]))
		}
	}
	return withdrawals.describe(log), nil
}

func genesisEntry(state *trust.State) control.LogEntry {
	genesis := &state.Epochs[0]
	entry := control.LogEntry{Head: state.Network, Time: HeaderTime(&genesis.Header), Kind: "genesis", By: []string{}}
	for _, signer := range genesis.Summary.Authority.Signers {
		entry.Items = append(entry.Items, "signer "+signer.Name)
	}
	return entry
}

func (v View) gapEntry(gap *ledger.Gap) control.LogEntry {
	last := &gap.Landing.Header
	entry := control.LogEntry{Height: last.Height, Head: last.Hash(), Time: HeaderTime(last), Kind: "gap"}
	entry.By = Deciders(v.head.Authority(), &gap.Order)
	entry.Items = []string{fmt.Sprintf("blocks %d to %d are lost", gap.After+1, gap.End())}
	return entry
}

// HeaderTime returns the coordinator's date of a block.
func HeaderTime(h *trust.Header) time.Time { return time.UnixMilli(int64(h.Time)).UTC() }

func (v View) logEntry(header *trust.Header, e *trust.Entry) control.LogEntry {
	before, u := &v.head.OpeningOf(header.Epoch).Summary, &e.Update
	entry := control.LogEntry{Height: header.Height, Head: header.Hash(), Time: HeaderTime(header), Update: u.Hash(), Kind: KindOf(u).String()}
	entry.By, entry.Proposer = v.authors(e)
	switch {
	case u.Kind == trust.KindWithdraw: // a withdrawalReader describes that
	case u.Kind == trust.KindNote, u.Kind == trust.KindSought:
		entry.Items = v.requestItems(u)
	case u.Kind == trust.KindReason:
		entry.Items = v.reasonItems(header.Height, u.Record.(*trust.Reason))
	case u.Kind.IsRecord():
		entry.Items = describeRecord(&before.Authority, v.head.Settings(), u.Record)
		for i := 0; e.Outcomes[0].Refusal != 0 && i < len(entry.Items); i++ {
			entry.Items[i] += " (refused: " + e.Outcomes[0].Refusal.Error() + ")"
		}
	case u.Kind == trust.KindRelease:
		entry.Items = []string{proposal.DescribeRelease(&before.Authority, u.Release)}
	case u.Kind == trust.KindReturn:
		entry.Items = []string{"one ticket for " + SignerName(&before.Authority, u.Return.Signer)}
	case u.Kind == trust.KindChange:
		entry.Items = v.NameRelays(proposal.DescribeChange(before, u.Change), before, u.Change)
		v.listMachines(&entry, e)
	case u.Kind == trust.KindHeal:
		entry.Items = []string{describeHeal(u.Heal)}
		v.listMachines(&entry, e)
	default:
		v.listMachines(&entry, e)
	}
	return entry
}

// authors names the signers or the machine that made an update. It names nobody for what servers do by themselves.
func (v View) authors(e *trust.Entry) (names []string, proposer string) {
	u := &e.Update
	_, sequenced := u.Kind.Sequence()
	switch {
	case sequenced || len(u.Approvals) > 0 || u.Kind == trust.KindDenial || u.Kind == trust.KindHold || u.Kind == trust.KindEnd:
		return v.scribe().deciders(u)
	case u.Kind == trust.KindReclaim:
		return []string{u.Credential.Name}, ""
	case (u.Kind == trust.KindRotate || u.Kind == trust.KindLeave) && e.Outcomes[0].Old != nil:
		return []string{e.Outcomes[0].Old.Name}, ""
	}
	return []string{}, ""
}

// listMachines adds an item for each machine of an update.
func (v View) listMachines(entry *control.LogEntry, e *trust.Entry) {
	u := &e.Update
	for i, outcome := range e.Outcomes {
		if u.Kind == trust.KindAdmit && migrate.IsProviso(&u.Admissions[i]) || ledger.Did(u, i) == trust.KindWithdraw || u.Kind == trust.KindEnd && outcome.Refusal != 0 {
			continue
		} else if u.Kind == trust.KindRevouch && migrate.IsDrain(&u.Revouches[i]) && outcome.Refusal != 0 {
			entry.Items = append(entry.Items, "nobody, to end its admissions that were waiting")
			continue
		}
		if outcome.Refusal != 0 {
			entry.Refused = append(entry.Refused, len(entry.Items))
			entry.Items = append(entry.Items, v.describeItem(u, i, v.named(outcome.Old))+" (refused: "+outcome.Refusal.Error()+")")
			continue
		}
		k, _ := v.Ledger.Concerned(entry.Height, e, i) // or the item only goes without a name
		entry.Items = append(entry.Items, v.describeItem(u, i, v.named(k))+v.why(e, entry.Height, k))
	}
}

// why is the end of an item that has a motive. An old note has an entry of its own too, so a failure to read that is passed over.
func (v View) why(e *trust.Entry, height uint64, k *trust.Credential) string {
	note := v.scribe().Note(&e.Update, height)
	if e.Update.Revokes() {
		old, _ := v.Ledger.OldNotes(k, e, v.records)
		note, _ = v.scribe().explainOld(e, height, old)
	}
	if note == nil {
		return ""
	}
	return " (" + note.String() + ")"
}

// named gives the stand-in with which a machine went the name that the ledger had for it.
func (v View) named(k *trust.Credential) *trust.Credential {
	if k != nil && k.StandsIn() {
		if m, err := v.Ledger.FormerMachine(k.Identity); err == nil && m.Credential != nil {
			return m.Credential
		}
	}
	return k
}

func (v View) describeItem(u *trust.Update, item int, old *trust.Credential) string {
	switch ref, named := u.Ref(item); {
	case u.Kind == trust.KindAdmit:
		return fmt.Sprintf("%s in %s", u.Admissions[item].Name, u.Admissions[item].Depot) + withTags(v.head.Settings(), u.Admissions[item].Tags) + withTerm(u.Admissions[item].Term)
	case u.Kind == trust.KindReinstate:
		return fmt.Sprintf("%s in %s", u.Reinstatement.Machines[item].Name, u.Reinstatement.Machines[item].Depot)
	case u.Kind == trust.KindBind:
		return terminal.Count(len(u.Bound), "machine") + " that joined while agents of 0.8.0 were supported"
	case u.Kind == trust.KindRestore || u.Kind == trust.KindReclaim:
		return fmt.Sprintf("%s in %s", u.Credential.Name, u.Credential.Depot)
	case old == nil && named && ref.Identity != [8]byte{}:
		return fmt.Sprintf("identity %x", ref.Identity)
	case old == nil && named:
		return fmt.Sprintf("the machine that had slot %d", ref.Slot)
	case old == nil:
		return "a machine"
	case u.Amendment != nil:
		return old.Name + " gets " + proposal.DescribeAmend(v.head.Settings(), &u.Amendment.Machines[item])
	case u.Kind == trust.KindHeal && ledger.Did(u, item) == trust.KindAmend:
		return old.Name + " loses tags"
	case u.Kind == trust.KindEnd:
		return old.Name + ", because " + causes[u.Ending.Cause].why
	case u.Kind == trust.KindRotate:
		return fmt.Sprintf("%s to generation %d", old.Name, u.Claim.Generation)
	case u.Kind == trust.KindHeal:
		return fmt.Sprintf("%s is %s", old.Name, actOf(u, item).Done())
	case u.Kind == trust.KindChange:
		return fmt.Sprintf("Keep %q in.", old.Name)
	}
	return old.Name
}
