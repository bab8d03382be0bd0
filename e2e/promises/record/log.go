package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Block is one height of an exported log. The first is the genesis.
type Block struct {
	// Lost marks a height in a gap, of which the export has nothing.
	Lost    bool     `json:"lost,omitempty"`
	Head    string   `json:"head"`
	Parent  string   `json:"parent"`
	Updates []Update `json:"updates,omitempty"`
	// Authority is set where it changes.
	Authority *Authority `json:"authority,omitempty"`
}

// Recovers reports whether the block seals a recovery.
func (b Block) Recovers() bool {
	return slices.ContainsFunc(b.Updates, func(u Update) bool { return u.Recovers })
}

// An Update has an Effect for each item that was not refused.
type Update struct {
	Hash string `json:"hash"`
	Kind string `json:"kind"`
	// Signer made it, as the next after Follows in the Sequence. Machines' updates and changes have none.
	Signer   int      `json:"signer,omitempty"`
	Sequence string   `json:"sequence,omitempty"`
	Follows  string   `json:"follows,omitempty"`
	Effects  []Effect `json:"effects,omitempty"`
	// Recovers marks a recovery, which every signer's next admission follows.
	Recovers bool `json:"recovers,omitempty"`
}

// An Effect is on one machine. An admission and a rotation give it a key.
type Effect struct {
	// Machine is empty if the log knew it only by its Slot, after a recovery.
	Machine    string `json:"machine"`
	Slot       uint32 `json:"slot,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	NodeKey    string `json:"node_key,omitempty"`
}

// An Authority is what the promises need to know of one.
type Authority struct {
	Trusted string `json:"trusted"`
	// Signers has the names of all, removed ones too.
	Signers []string `json:"signers"`
	// CutOffs has the height of each removed signer's cut-off.
	CutOffs map[int]uint64 `json:"cut_offs,omitempty"`
	Secrets []string       `json:"secrets"`
}

// Keys gives a set of keys one short form.
func Keys(keys []string) string {
	sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(keys)), " ")))
	return fmt.Sprintf("%d:%x", len(keys), sum[:8])
}

// ParseLog reads what `meshlock export` wrote. It takes the product's decoders, and none of its rules.
func ParseLog(file []byte) ([]Block, error) {
	rest, atStamps := bytes.CutPrefix(file, []byte("meshlock log 2\n"))
	rest, old := bytes.CutPrefix(rest, []byte("meshlock log 1\n"))
	if !atStamps && !old {
		return nil, errors.New("not an exported log")
	}
	var log []Block
	for {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return nil, errors.New("the exported log is cut short")
		}
		if size == 0 {
			return log, nil
		}
		var err error
		if data := rest[n:][:size]; log == nil {
			log, err = parseGenesis(data)
		} else if atStamps {
			atStamps = data[0] != 0 // an empty list ends them
		} else if data[0] != 0 { // which begins the pieces of a gap
			log, err = appendBlock(log, data)
		}
		if err != nil {
			return nil, fmt.Errorf("height %d: %w", len(log), err)
		}
		rest = rest[n:][size:]
	}
}

func parseGenesis(data []byte) ([]Block, error) {
	var genesis trust.Checkpoint
	err := codec.Decode(data, &genesis)
	return []Block{{Head: genesis.Header.Hash().String(), Authority: authority(&genesis.Summary.Authority)}}, err
}

func appendBlock(log []Block, data []byte) ([]Block, error) {
	var sealed trust.SealedBlock
	if err := codec.Decode(data, &sealed); err != nil {
		return log, err
	}
	for uint64(len(log)) < sealed.Header.Height {
		log = append(log, Block{Lost: true})
	}
	entries, err := sealed.Entries()
	block := Block{Head: sealed.Header.Hash().String(), Parent: sealed.Header.Parent.String()}
	for _, entry := range entries {
		block.Updates = append(block.Updates, update(&entry))
		if change := entry.Update.Change; change != nil {
			block.Authority = authority(&change.Authority)
		}
	}
	return append(log, block), err
}

func update(entry *trust.Entry) Update {
	u := &entry.Update
	out := Update{Hash: u.Hash().String(), Kind: u.Kind.String(), Recovers: u.Recovers()}
	if sequence, numbered := u.Kind.Sequence(); numbered {
		out.Signer, out.Sequence = int(u.Signer), fmt.Sprint(u.Signer, "/", sequence)
		if u.After.Number > 0 {
			out.Follows = u.After.Hash.String()
		}
	}
	if u.Kind == trust.KindDenial || u.Kind == trust.KindHold { // it is that signer's revocation, whoever had it sealed
		out.Kind, out.Signer = trust.KindRevoke.String(), int(u.Signer)
	}
	for i, outcome := range entry.Outcomes {
		switch ref, named := u.Ref(i); {
		case outcome.Refusal != 0 || u.Kind == trust.KindRestore:
		case u.Kind == trust.KindAdmit:
			out.Effects = append(out.Effects, Effect{Machine: u.Admissions[i].Name, Slot: outcome.Slot, NodeKey: u.Admissions[i].NodeKey.String()})
		case u.Kind == trust.KindRotate:
			out.Effects = append(out.Effects, Effect{Machine: outcome.Old.Name, Generation: u.Claim.Generation, NodeKey: u.Claim.NodeKey.String()})
		case named && (outcome.Old == nil || outcome.Old.StandsIn()):
			out.Effects = append(out.Effects, Effect{Slot: ref.Slot})
		case outcome.Old != nil:
			out.Effects = append(out.Effects, Effect{Machine: outcome.Old.Name})
		}
	}
	return out
}

func authority(a *trust.Authority) *Authority {
	out := &Authority{CutOffs: map[int]uint64{}}
	var keys []string
	for id, signer := range a.Signers {
		if out.Signers = append(out.Signers, signer.Name); signer.HandOver != nil {
			out.CutOffs[id] = signer.HandOver.CutOff.Height
		} else {
			keys = append(keys, signer.SigningKey.String(), signer.SealingKey.String())
		}
	}
	out.Trusted = Keys(keys)
	for _, hash := range a.Disablements {
		out.Secrets = append(out.Secrets, hash.String())
	}
	return out
}
