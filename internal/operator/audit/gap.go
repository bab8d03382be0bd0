package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Gap is a run of blocks that a log goes on without, as an approved recovery allowed.
type Gap struct{ Before, Last trust.Header }

// HasGapIn reports whether any block above one height and up to another is lost.
func (r *Result) HasGapIn(low, high uint64) bool {
	return slices.ContainsFunc(r.Gaps, func(g Gap) bool { return g.Before.Height < high && g.Last.Height > low })
}

// A GapError reports a Point that lies in a gap.
type GapError struct{ Gap }

func (e *GapError) Error() string {
	return fmt.Sprintf("that point lies in blocks %d to %d, which were lost before a recovery", e.Before.Height+1, e.Last.Height)
}

// A crossing is what a file has in place of a gap's blocks.
type crossing struct {
	order    trust.Update
	snapshot []byte
}

const maxCrossing = 256 << 20

func (x *crossing) Code(c *codec.Coder) {
	x.order.Code(c)
	c.Bytes(&x.snapshot, maxCrossing)
}

// A piece is a record with part of a crossing. Its first byte is 0, which no block's is.
type piece struct {
	last bool
	data []byte
}

func (p *piece) Code(c *codec.Coder) {
	c.Fixed([]byte{0})
	c.Bool(&p.last)
	c.Bytes(&p.data, trust.MaxBody)
}

// GapRecords returns the records that stand for a gap: the order that allowed it, and the state at its end.
func GapRecords(order *trust.Update, landing *trust.State) (records [][]byte) {
	pieces := slices.Collect(slices.Chunk(codec.Encode(&crossing{*order, landing.Snapshot()}), trust.MaxBody))
	for i, data := range pieces {
		records = append(records, codec.Encode(&piece{i == len(pieces)-1, data}))
	}
	return records
}

// crossing reads a gap's records, if they come next.
func (r reader) crossing() (*crossing, error) {
	if !r.atPiece() {
		return nil, nil
	}
	var whole []byte
	for p := new(piece); !p.last; whole = append(whole, p.data...) {
		if !r.atPiece() || len(whole) > maxCrossing {
			return nil, errors.New("the record of a gap is cut short or too long")
		}
		if _, err := r.next(p); err != nil {
			return nil, err
		}
	}
	x := new(crossing)
	return x, codec.Decode(whole, x)
}

// cross verifies a gap, which only approvals can excuse, and goes on after it.
func (p *pass) cross(x *crossing) error {
	v := new(trust.Verifier)
	landing, err := trust.Restore(v, p.Head.Network, x.snapshot, nil)
	if err != nil {
		return err
	}
	if !p.Head.Leads(&landing.Trail) {
		return trust.ErrBrokenChain
	}
	if err := landing.CheckOrder(v, &x.order); err != nil {
		return fmt.Errorf("the recovery that allows it: %w", err)
	}
	gap := Gap{p.Head.Header, landing.Header}
	if p.point.excludes(&landing.Header) {
		if !p.passed && p.point.Height != gap.Before.Height {
			p.inGap = &GapError{gap}
		}
		p.pass()
	}
	p.Gaps, p.Head = append(p.Gaps, gap), landing
	p.beginAgain(landing)
	p.noteLostStandings(landing)
	p.reach(&landing.Header, landing.Authority())
	return nil
}

// beginAgain starts a directory of stand-ins, and remembers who they are as far as the file has said.
func (p *pass) beginAgain(at *trust.State) {
	earlier := map[uint32]*trust.Credential{}
	for k := range p.directory.Credentials() {
		switch known, entry := cmp.Or(p.earlier[k.Slot], k), at.Roster.Entry(k.Slot); {
		case known.StandsIn() && at.Holds(k.Target()):
		case at.Holds(known.Target()) && entry.Binding.Amended > 0 && (entry.Binding.Name != known.NameHash() || entry.Depot != trust.DepotOf(known.Depot)):
			p.noteAmend(trust.Effect{Old: known, New: trust.StandIn(k.Slot, entry, at.Height())}) // it was renamed or moved in lost blocks
		case at.Holds(known.Target()) && entry.Depot == trust.DepotOf(known.Depot):
			earlier[k.Slot] = known
		default:
			p.noteEnding(k, at.Height(), nil)
		}
	}
	p.earlier, p.directory = earlier, trust.RecoveredDirectory(at, nil)
	for k := range p.directory.Credentials() {
		if p.Picked[k.Slot] == nil {
			p.noteReturn(k)
		}
		p.noteCredential(k)
	}
}
