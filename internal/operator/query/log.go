package query

import (
	"fmt"
	"sync"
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
	log, withdrawals, proposals := []control.LogEntry{}, v.newWithdrawalReader(), sync.OnceValue(v.proposalIDs)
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
			entry := v.logEntry(&block.Header, &entries[i])
			if d, is := entries[i].Update.Record.(*trust.Discard); is && proposals()[d.Statement] != "" {
				entry.Items[0] += ", in proposal " + proposals()[d.Statement]
			}
			log = append(log, entry)
		}
	}
	return withdrawals.describe(log), nil
}

// proposalIDs gives the ID of a known proposal by the hash of each of its statements, or "" if several share that.
func (v View) proposalIDs() map[trust.Hash]string {
	ids := map[trust.Hash]string{}
	for i := range v.Proposals {
		id := v.Proposals[i].ID()
		for _, statement := range v.Proposals[i].Statements() {
			hash := statement.Hash()
			if other, shared := ids[hash]; shared && other != id {
				ids[hash] = ""
			} else {
				ids[hash] = id
			}
		}
	}
	return ids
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
	entry.By, _ = v.approvers(&gap.Order)
	entry.Items = []string{fmt.Sprintf("blocks %d to %d are lost", gap.After+1, gap.End())}
	return entry
}

// HeaderTime returns the coordinator's date of a block.
func HeaderTime(h *trust.Header) time.Time { return time.UnixMilli(int64(h.Time)).UTC() }

func (v View) logEntry(header *trust.Header, e *trust.Entry) control.LogEntry {
	authority, u := &v.head.OpeningOf(header.Epoch).Summary.Authority, &e.Update
	entry := control.LogEntry{Height: header.Height, Head: header.Hash(), Time: HeaderTime(header), Update: u.Hash(), Kind: u.Kind.String()}
	if len(u.Approvals) > 0 {
		entry.By, entry.Proposer = v.approvers(u)
	} else if _, sequenced := u.Kind.Sequence(); sequenced || u.Kind == trust.KindDenial {
		entry.By = []string{SignerName(authority, u.Signer)}
	} else if u.Kind == trust.KindRestore || u.Kind == trust.KindBind {
		entry.By = []string{}
	} else if u.Kind == trust.KindReclaim {
		entry.By = []string{u.Credential.Name}
	} else if u.Kind != trust.KindChange && e.Outcomes[0].Old != nil {
		entry.By = []string{e.Outcomes[0].Old.Name}
	}
	if u.Kind == trust.KindChange {
		entry.Items = v.NameRelays(proposal.DescribeChange(&v.head.OpeningOf(header.Epoch).Summary, u.Change))
	}
	if u.Kind == trust.KindNote {
		entry.Items = v.noteItems(u)
	} else if u.Kind.IsRecord() {
		entry.Items = describeRecord(authority, u.Record)
		for i := 0; e.Outcomes[0].Refusal != 0 && i < len(entry.Items); i++ {
			entry.Items[i] += " (refused: " + e.Outcomes[0].Refusal.Error() + ")"
		}
	}
	if u.Kind.IsRecord() || u.Kind == trust.KindWithdraw { // a withdrawalReader describes that
		return entry
	}
	if u.Kind == trust.KindDenial { // to an operator it is the signer's revocation, whoever had it sealed
		entry.Kind = trust.KindRevoke.String()
	}
	if u.Kind == trust.KindRelease {
		entry.Items = []string{proposal.DescribeRelease(authority, u.Release)}
		return entry
	}
	for i, outcome := range e.Outcomes {
		if u.Kind == trust.KindAdmit && migrate.IsProviso(&u.Admissions[i]) {
			continue
		} else if u.Kind == trust.KindRevouch && migrate.IsDrain(&u.Revouches[i]) && outcome.Refusal != 0 {
			entry.Items = append(entry.Items, "nobody, to end its admissions that were waiting")
			continue
		}
		item := describeItem(u, i, v.named(outcome.Old))
		if outcome.Refusal != 0 {
			item += " (refused: " + outcome.Refusal.Error() + ")"
			entry.Refused = append(entry.Refused, len(entry.Items))
		} else if u.Revokes() {
			item += v.why(e, header.Height, outcome.Old)
		}
		entry.Items = append(entry.Items, item)
	}
	return entry
}

// why is the end of a revocation's item. Its note has an entry of its own too, so a failure to read that is passed over.
func (v View) why(e *trust.Entry, height uint64, revoked *trust.Credential) string {
	if note, _ := v.noteOn(e, height, revoked); note != nil {
		return " (" + note.String() + ")"
	}
	return ""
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

func describeItem(u *trust.Update, item int, old *trust.Credential) string {
	switch {
	case u.Kind == trust.KindAdmit:
		return fmt.Sprintf("%s in %s", u.Admissions[item].Name, u.Admissions[item].Depot)
	case u.Kind == trust.KindBind:
		return terminal.Count(len(u.Bound), "machine") + " that joined while agents of 0.8.0 were supported"
	case u.Kind == trust.KindRestore || u.Kind == trust.KindReclaim:
		return fmt.Sprintf("%s in %s", u.Credential.Name, u.Credential.Depot)
	case old == nil && u.Revokes():
		return fmt.Sprintf("identity %.16s", u.Targets[item].Identity)
	case old == nil:
		return "a machine"
	case u.Kind == trust.KindRotate:
		return fmt.Sprintf("%s to generation %d", old.Name, u.Claim.Generation)
	case u.Kind == trust.KindChange:
		return fmt.Sprintf("Keep %q in.", old.Name)
	}
	return old.Name
}
