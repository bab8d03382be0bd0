package home

import "meshlock/internal/core/trust"

const heldFile = "held-a-log"

// A Past is what a signer's directory says of its log, whatever has become of the store.
type Past struct {
	// Height has been stored here, and Replicas are those of that head's Epoch.
	Height   uint64              `json:"height"`
	Epoch    uint32              `json:"epoch"`
	Replicas []trust.Coordinator `json:"replicas,omitempty"`
	// Restored is set from a restore until the signer votes.
	Restored bool `json:"restored,omitempty"`
	// Recoveries are the hashes of the sealed recoveries that have been stored here.
	Recoveries []trust.Hash `json:"recoveries,omitempty"`
}

// Past returns what was last saved. A file that cannot be read, like a store
// that was set aside, still shows that the network is not new.
func (d Dir) Past() Past {
	var past Past
	if d.readJSON(heldFile, &past) == nil {
		return past
	} else if exists(d.Path(heldFile)) || len(d.Damaged()) > 0 {
		return Past{Height: 1}
	}
	return Past{}
}

// SavePast replaces it.
func (d Dir) SavePast(past Past) error { return d.writeJSON(heldFile, past) }
