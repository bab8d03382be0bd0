package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// A Block is one height of an exported log. The first is the genesis.
type Block struct {
	// Lost marks a height in a gap, of which the export has nothing.
	Lost   bool   `json:"lost,omitempty"`
	Head   string `json:"head"`
	Parent string `json:"parent"`
	// Time is the leader's, when it built the block.
	Time    Time     `json:"time,omitempty"`
	Updates []Update `json:"updates,omitempty"`
	// Authority is set where it changes.
	Authority *Authority `json:"authority,omitempty"`
	// Access is set where the settings change.
	Access *Access `json:"access,omitempty"`
}

// Recovers reports whether the block seals a recovery.
func (b Block) Recovers() bool {
	return slices.ContainsFunc(b.Updates, func(u Update) bool { return u.Recovers })
}

// An Update has an Effect for each item that was not refused.
type Update struct {
	Hash string `json:"hash"`
	// Kind is the product's name for it, but all that revokes, suspends or resumes has the name of that command.
	Kind string `json:"kind"`
	// Signer made it, as the next after Follows in the Sequence. Machines' updates and changes have none.
	Signer   int      `json:"signer,omitempty"`
	Sequence string   `json:"sequence,omitempty"`
	Follows  string   `json:"follows,omitempty"`
	Effects  []Effect `json:"effects,omitempty"`
	// Cause is set if a quorum's ballots made it, and no command.
	Cause string `json:"cause,omitempty"`
	// Recovers marks a recovery, which every signer's next admission follows.
	Recovers bool `json:"recovers,omitempty"`
	// Alone marks a revocation or suspension on its Signer's budget. Under version 4 of the rules it has a Ticket.
	Alone  bool    `json:"alone,omitempty"`
	Ticket *uint64 `json:"ticket,omitempty"`
	// Approvers approved it, under version 4 as part of the Proposal with that ID.
	Approvers []int  `json:"approvers,omitempty"`
	Proposal  string `json:"proposal,omitempty"`
	// Burn and Refill are the signers of a change. A ticket's return is to its Signer.
	Burn   []int `json:"burn,omitempty"`
	Refill []int `json:"refill,omitempty"`
	// ReturnsPerDay is set by a change whose settings fix the rate.
	ReturnsPerDay int `json:"returns_per_day,omitempty"`
	// ExpireAfter is set by a change that has settings.
	ExpireAfter *time.Duration `json:"expire_after,omitempty"`
}

// The causes of an end. Idleness suspends a machine, and the others revoke it.
const (
	TimeUp    = "time"
	Idleness  = "idle"
	StayedOff = "abandoned"
)

// An Effect is on one machine. An admission and a rotation give it a key.
type Effect struct {
	// Machine is its first name. That is empty if the log names only its Slot, as in an amendment or after a recovery.
	Machine    string `json:"machine"`
	Slot       uint32 `json:"slot,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	NodeKey    string `json:"node_key,omitempty"`
	// MeshIP is set by an admission and by a reinstatement.
	MeshIP string `json:"mesh_ip,omitempty"`
	// Backers are the other signers whose token or permit an admission rests on.
	Backers []int `json:"backers,omitempty"`
	// An admission may end the machine at Until, or after being silent for Idle.
	Until Time          `json:"until,omitempty"`
	Idle  time.Duration `json:"idle,omitempty"`
	// An admission and an amendment give all the Tags, by number, and any new Name and Depot.
	Name  string   `json:"name,omitempty"`
	Depot string   `json:"depot,omitempty"`
	Tags  []uint16 `json:"tags,omitempty"`
}

// An Authority is what the promises need to know of one.
type Authority struct {
	Trusted string `json:"trusted"`
	// Signers has the names of all, removed ones too.
	Signers []string `json:"signers"`
	// CutOffs has the height of each removed signer's cut-off.
	CutOffs map[int]uint64 `json:"cut_offs,omitempty"`
	// Stolen lists those of them that were removed as stolen.
	Stolen  []int    `json:"stolen,omitempty"`
	Secrets []string `json:"secrets"`
	Budget  int      `json:"budget"`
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
	block := Block{Head: sealed.Header.Hash().String(), Parent: sealed.Header.Parent.String(), Time: Time(time.Duration(sealed.Header.Time) * time.Millisecond)}
	for _, entry := range entries {
		block.Updates = append(block.Updates, update(&entry))
		if change := entry.Update.Change; change != nil {
			block.Authority = authority(&change.Authority)
			if change.Settings != nil && err == nil {
				block.Access, err = access(change.Settings)
			}
		}
	}
	return append(log, block), err
}

func update(entry *trust.Entry) Update {
	u := &entry.Update
	out := Update{Hash: u.Hash().String(), Kind: kindOf(u), Signer: int(u.Signer), Recovers: u.Recovers()}
	if sequence, numbered := u.Kind.Sequence(); numbered {
		if out.Sequence = fmt.Sprint(u.Signer, "/", sequence); u.After.Number > 0 {
			out.Follows = u.After.Hash.String()
		}
	}
	for _, approval := range u.Approvals {
		out.Approvers = append(out.Approvers, int(approval.Signer))
	}
	if u.Warrant != nil {
		out.Proposal = u.Warrant.Hash().String()[:16]
	}
	switch u.Kind {
	case trust.KindDenial:
		out.Alone = true
	case trust.KindHold:
		out.Alone, out.Ticket = true, new(uint64(u.Hold.Ticket))
	case trust.KindAmend: // no workload amends several machines at once
		if entry.Outcomes[0].Refusal == 0 {
			out.Alone, out.Ticket = true, new(uint64(u.Amendment.Machines[0].Ticket))
		}
	case trust.KindReturn:
		out.Signer = int(u.Return.Signer)
	case trust.KindEnd:
		out.Cause = []string{TimeUp, Idleness, StayedOff}[u.Ending.Cause]
	case trust.KindChange:
		if settings := u.Change.Settings; settings != nil {
			out.ExpireAfter = new(time.Duration(settings.ExpireAfter) * time.Second)
		}
		out.Burn, out.Refill = numbers(u.Change.Burn), numbers(u.Change.Refill)
		if settings := u.Change.Settings; settings != nil && settings.FixedReturns {
			out.ReturnsPerDay = int(settings.ReturnsPerDay)
		}
	}
	for i := range entry.Outcomes {
		if e, acted := effect(u, i, &entry.Outcomes[i]); acted {
			out.Effects = append(out.Effects, e)
		}
	}
	return out
}

func kindOf(u *trust.Update) string {
	switch u.Kind {
	case trust.KindDenial, trust.KindHold, trust.KindOrder, trust.KindEnd:
		if u.Ends(0) {
			return Revoke
		}
		return Suspend
	case trust.KindResumption:
		return Resume
	case trust.KindAmendment:
		return Amend
	}
	return u.Kind.String()
}

func effect(u *trust.Update, item int, outcome *trust.Outcome) (_ Effect, acted bool) {
	switch ref, named := u.Ref(item); {
	case outcome.Refusal != 0 || u.Kind == trust.KindRestore:
	case u.Kind == trust.KindAdmit:
		a, address := &u.Admissions[item], trust.HostAddress(cmp.Or(outcome.Fresh, roster.SlotHost(outcome.Slot)))
		return Effect{
			Machine: a.Name, Slot: outcome.Slot, NodeKey: a.NodeKey.String(), MeshIP: address.String(), Depot: a.Depot, Tags: a.Tags.Numbers(), Backers: numbers(a.Backers.IDs()),
			Until: Time(time.Duration(a.Term.Until) * time.Second), Idle: time.Duration(a.Term.Idle) * time.Second,
		}, true
	case u.Kind == trust.KindReinstate:
		m := &u.Reinstatement.Machines[item]
		return Effect{Machine: m.Name, Slot: outcome.Slot, MeshIP: trust.HostAddress(m.Host).String()}, true
	case u.Amendment != nil:
		m := &u.Amendment.Machines[item]
		return Effect{Slot: ref.Slot, Name: m.Name, Depot: m.Depot, Tags: m.Tags.Numbers()}, true
	case u.Kind == trust.KindRotate:
		return Effect{Machine: outcome.Old.Signed().Name, Generation: u.Claim.Generation, NodeKey: u.Claim.NodeKey.String()}, true
	case named && (outcome.Old == nil || outcome.Old.StandsIn()):
		return Effect{Slot: ref.Slot}, true
	case outcome.Old != nil:
		return Effect{Machine: outcome.Old.Signed().Name}, true
	}
	return Effect{}, false
}

func access(settings *trust.Settings) (*Access, error) {
	out := new(Access)
	for _, tag := range settings.Tags {
		out.Tags = append(out.Tags, tag.Name)
	}
	set, err := rules.Decode(settings.Tags, settings.Access())
	for _, rule := range set.Rules {
		if strings.HasPrefix(rule.Name, VersionPrefix) {
			out.Version = rule.Name
		}
	}
	return out, err
}

func numbers(ids []trust.SignerID) (out []int) {
	for _, id := range ids {
		out = append(out, int(id))
	}
	return out
}

func authority(a *trust.Authority) *Authority {
	out := &Authority{CutOffs: map[int]uint64{}, Budget: int(a.Policy.Budget)}
	var keys []string
	for id, signer := range a.Signers {
		if out.Signers = append(out.Signers, signer.Name); signer.HandOver != nil {
			out.CutOffs[id] = signer.HandOver.CutOff.Height
			if signer.HandOver.Stolen {
				out.Stolen = append(out.Stolen, id)
			}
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
