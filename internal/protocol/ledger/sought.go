package ledger

import "meshlock/internal/core/trust"

// A request to revoke or suspend a machine that is out already is logged as a trust.Sought. It overtakes every earlier proposal to let
// that machine in. A proposal shows that it is the later one by having the request's height in the upper half of its nonce.

// KeepOut returns such a request. It is made at each repeat of a command, so it has no reason, and names only identities.
func KeepOut(machines []trust.Target, permit trust.PublicKey) *trust.Sought {
	request := &trust.Sought{Permit: permit}
	for _, m := range machines {
		request.Machines = append(request.Machines, trust.Target{Identity: m.Identity})
	}
	return request
}

// IsKeepOut tells what KeepOut makes from the request for machines that had left, which is logged once and names their admissions.
func IsKeepOut(u *trust.Update) bool {
	sought, is := u.Record.(*trust.Sought)
	return is && len(sought.Machines) > 0 && sought.Machines[0] == trust.Target{Identity: sought.Machines[0].Identity}
}

// putSought notes the height of a request, and marks the machines that had left.
// One that names the admission of a revoked machine has the motive of a sealed twin, and is indexed as a note of 0.9.1 is.
func (w *writer) putSought(logged *trust.Logged, stored reader) {
	w.putKeptOut(logged.Record.(*trust.Sought), logged.Height)
	for _, machine := range logged.Record.(*trust.Sought).Machines {
		if m := w.former(machine.Identity, stored); m != nil && m.End.Kind == trust.KindLeave {
			w.put(soughtRows.key(m.Identity[:]...), nothing)
			w.putVacated(m.Credential, trust.KindRevoke)
		} else if m != nil && machine != (trust.Target{Identity: machine.Identity}) {
			note := trust.Note(*logged.Record.(*trust.Sought))
			note.Machines = []trust.Target{machine}
			w.putNote(&trust.Logged{Height: logged.Height, Signer: logged.Signer, Record: &note}, stored)
		}
	}
}

// keptOutReach bounds the blocks that completeKeptOut reads, and so the first start after an upgrade. It is ten days of a large fleet's.
const keptOutReach = 100_000

// completeKeptOut notes this epoch's requests that the store took while it ran 0.10.0, beside signers that had been upgraded.
func (l *Ledger) completeKeptOut() error {
	if complete, err := l.get(keptOutRow.key(), nothing); complete || err != nil {
		return err
	}
	var w writer
	head := l.State()
	from := max(head.Opened().Header.Height, head.Height()-min(head.Height(), keptOutReach))
	for height := from + 1; height <= head.Height() && head.Authority().HasTickets(); height++ {
		block, err := l.Decoded(height)
		if err != nil {
			return err
		}
		for i := range block.Entries {
			if sought, is := block.Entries[i].Update.Record.(*trust.Sought); is {
				w.putKeptOut(sought, height)
			}
		}
	}
	w.put(keptOutRow.key(), nothing)
	return l.db.Write(&w.batch)
}

func (w *writer) putKeptOut(request *trust.Sought, height uint64) {
	for _, machine := range request.Machines {
		w.put(keptOutRows.key(machine.Identity[:8]...), number(&height))
	}
}

// Requested reports whether the log has a request to revoke a machine that has left. Any goroutine may call it, with the ledger's Records.
func (l *Ledger) Requested(m Machine, records []*trust.Logged) (bool, error) {
	if found, err := l.get(soughtRows.key(m.Identity[:]...), nothing); found || err != nil {
		return found, err
	}
	old, err := l.OldNotes(m.Credential, new(trust.Entry), records)
	return old.Requested(m.End.Height), err
}

// LastSought returns the height of the latest request that names an identity, or 0.
func (l *Ledger) LastSought(identity trust.PublicKey) (height uint64, _ error) {
	_, err := l.get(keptOutRows.key(identity[:8]...), number(&height))
	return height, err
}

// KeptOut returns the height of this epoch's latest request to keep out a machine that an approved action lets in, or 0.
// For an amendment it is that of the latest barrier that contests one of its machines.
func (l *Ledger) KeptOut(action trust.Action) (latest uint64, _ error) {
	head, identities := l.State(), [][8]byte(nil)
	switch action := action.(type) {
	case *trust.Resumption:
		for _, m := range action.Machines {
			identities = append(identities, head.Roster.Entry(m.Slot).Binding.Identity)
		}
	case *trust.Reinstatement:
		for _, m := range action.Machines {
			identities = append(identities, [8]byte(m.Identity[:]))
		}
	case *trust.Amendment:
		for _, m := range action.Machines {
			identities = append(identities, [8]byte(new(barrierAt(forProposals, m.Machine.Slot)).Identity[:]))
		}
	}
	for _, identity := range identities {
		var height uint64
		if _, err := l.get(keptOutRows.key(identity[:]...), number(&height)); err != nil {
			return 0, err
		}
		if height > head.Opened().Header.Height {
			latest = max(latest, height)
		}
	}
	return latest, nil
}

// NonceAfter returns the lowest nonce of a proposal that follows the request at a height.
func NonceAfter(height uint64) uint64 { return height << 32 }
