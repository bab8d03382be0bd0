package home

import (
	"encoding/json"
	"hash/crc32"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const heldFile = "held-a-log"

// A Past is what a signer's directory says of its log, whatever has become of the store.
type Past struct {
	// Height has been stored here, and Replicas are those of that head's Epoch.
	Height   uint64              `json:"height"`
	Epoch    uint32              `json:"epoch"`
	Replicas []trust.Coordinator `json:"replicas,omitempty"`
	// Restored is set from a restore, or from when the directory was copied, until the signer votes.
	Restored bool `json:"restored,omitempty"`
	// Openings are the hashes of the blocks that have begun an epoch here.
	Openings []trust.Hash `json:"openings,omitempty"`
	// Seals prove the height to other signers.
	Seals []byte `json:"seals,omitempty"`
}

// HeldLog reports whether a signer has run here. A restore of keys alone leaves a height and no replicas.
func (p Past) HeldLog() bool { return len(p.Replicas) > 0 || p.Height > 0 && !p.Restored }

// A savedPast has the birth of its file, which a copy of that does not share.
type savedPast struct {
	Past
	Birth int64 `json:"birth,omitempty"`
	// Checksum covers the rest. Older files have none.
	Checksum uint32 `json:"checksum,omitempty"`
}

func (s savedPast) sum() uint32 {
	s.Checksum = 0
	data, _ := json.Marshal(s) // these types always encode
	return crc32.ChecksumIEEE(data)
}

// Past returns what was last saved. A file that is damaged, like a store
// that was set aside, still shows that the network is not new.
func (d Dir) Past() Past {
	var saved savedPast
	if d.readJSON(heldFile, &saved) == nil {
		if saved.Checksum != 0 && saved.Checksum != saved.sum() {
			saved.Past = Past{Height: 1, Restored: saved.Restored}
		}
		saved.Restored = saved.Restored || disk.IsCopy(d.Path(heldFile), saved.Birth)
		return saved.Past
	} else if exists(d.Path(heldFile)) || len(d.Damaged()) > 0 {
		return Past{Height: 1}
	}
	return Past{}
}

// SavePast replaces it.
func (d Dir) SavePast(past Past) error {
	return disk.ReplaceBorn(disk.Dir(d), heldFile, func(birth int64) []byte {
		saved := savedPast{Past: past, Birth: birth}
		saved.Checksum = saved.sum()
		data, _ := json.MarshalIndent(saved, "", "  ")
		return append(data, '\n')
	})
}

// LastVote returns the path of the copy of a signer's last vote.
func (d Dir) LastVote() string { return d.Path("last-vote") }
