package signer

import (
	"errors"
	"fmt"

	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/vote"
)

// Salvage copies the record of votes and an earlier release's tokens, where they can still be
// read, from a damaged store to the one that replaces it.
func Salvage(damaged, fresh kv.Store) error {
	var batch kv.Batch
	vote.Salvage(damaged, &batch)
	migrate.SalvageTokens(damaged, &batch)
	return fresh.Write(&batch)
}

// takeOverOldWork turns the commands that 0.9.1 kept into alarms, and submits its unsealed notes while the log takes any.
func (s *Signer) takeOverOldWork() error {
	var taken kv.Batch
	kept, err := migrate.TakeKeptCommands(s.ledger.Disk, &taken)
	if errors.Is(err, migrate.ErrBadRow) {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	s.revoker.Watch(kept.Revoked)
	for _, w := range kept.Withdrawals {
		_ = s.book.Unfinished(admit.Subjects(w.Depots, w.Names), w.Known) // it is refused if the signer has been removed
	}
	for i := range kept.Notes {
		s.revoker.LogOldNote(&kept.Notes[i])
	}
	s.ledger.Disk.Put(&taken)
	return nil
}
