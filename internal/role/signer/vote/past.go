package vote

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Past is what a signer knows of its log apart from its store, which may be lost or
// replaced by an older one. The zero Past is that of a new network.
type Past struct {
	// Height has been on the signer's disk, and Replicas are those of that head's Epoch.
	Height   uint64
	Epoch    uint32
	Replicas []trust.Coordinator
	// Restored says that the store came from a backup, and that the signer has not voted since.
	Restored bool
	// Openings names the first block of every epoch that it has stored, on any chain.
	Openings []trust.Hash
	// Seals are the encoded trust.Seals of that head.
	Seals []byte
}

// Past returns what the signer has last remembered.
func (se *Sealer) Past() *Past { return &se.past }

func (p *Past) seals() (seals trust.Seals) {
	if codec.Decode(p.Seals, &seals) != nil {
		return nil
	}
	return seals
}

// newOpenings returns those in a head's history that are not in the past. If the head is lower than the
// signer has held, approvers have opened such an epoch since, and have gone on without the blocks that it lacks.
func (p *Past) newOpenings(head *trust.State) (found []trust.Hash) {
	for i := len(head.Epochs) - 1; i > 0; i-- {
		opening := head.Epochs[i].Header.Hash()
		if slices.Contains(p.Openings, opening) {
			break
		}
		found = append(found, opening)
	}
	return found
}

// storeHead follows each new head, and the start of voting. The past must not be ahead of the
// disk: after a power cut the signers would wait for a block that only their votes can seal again.
func (se *Sealer) storeHead() {
	se.view.Ledger.StoreHead(nil)
	head, c := se.view.Head(), se.startup
	// The head is the log's once the signer votes, or if it took approvers' word for that, once a block follows, and any recovery.
	confirmed := se.voter.Ready() && (!c.Waived() || head.Height() > se.voting.votesFrom) && !se.OwesRecovery()
	if c.Held() > head.Height() && len(se.cfg.Past.newOpenings(head)) > 0 {
		c.SetHeld(0, nil)
	}
	if confirmed || c.Held() == 0 && !c.Waived() && !se.OwesRecovery() {
		se.outdateLastVote()
	}
	se.view.Disk.Then("past", func() {
		if found := se.past.newOpenings(head); confirmed || head.Height() >= se.past.Height || len(found) > 0 {
			se.past = Past{head.Height(), head.Authority().Epoch, head.Authority().Coordinators, se.past.Restored && !confirmed,
				slices.Concat(se.past.Openings, found), codec.Encode(new(head.Seals()))}
		}
		if se.cfg.Remember != nil && max(se.past.Height, se.cfg.Past.Height) > 0 {
			se.cfg.Remember(se.past)
		}
	})
}
