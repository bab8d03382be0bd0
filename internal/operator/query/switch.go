package query

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// SilentSinceSwitch returns the current signers from before the switch to version 3 that have left no trace in the log since.
// Such a signer may have tokens and permits that only its own disk knows. A recovery ends those.
func (v View) SilentSinceSwitch(control.None) (Answer[[]trust.SignerID], error) {
	at := slices.IndexFunc(v.head.Epochs, func(k trust.Checkpoint) bool { return k.Summary.Authority.HasRecords() })
	return func() ([]trust.SignerID, error) {
		if at <= 0 || v.head.Summary.Recovered() >= v.head.Epochs[at].Header.Height {
			return nil, nil
		}
		switched := &v.head.Epochs[at]
		silent := slices.DeleteFunc(slices.Clone(switched.Summary.Authority.ActiveIDs()), func(id trust.SignerID) bool {
			updated := v.head.Summary.Tallies[id].Sequences != switched.Summary.Tallies[id].Sequences
			return v.head.Authority().Active(id) == nil || updated && v.head.Authority().Weight(id) == 0 // blocks carry only voters' starts
		})
		for height := switched.Header.Height + 1; height <= v.head.Height() && len(silent) > 0; height++ {
			block, err := v.Ledger.Block(height)
			if err != nil {
				return nil, err
			}
			annex, err := block.Annex()
			if err != nil {
				return nil, err
			}
			for _, start := range annex.Starts {
				silent = slices.DeleteFunc(silent, func(id trust.SignerID) bool { return id == start.Signer })
			}
		}
		return silent, nil
	}, nil
}
