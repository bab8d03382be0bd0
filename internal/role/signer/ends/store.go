package ends

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/role/signer/rows"
)

const pageSlots = 1024

// A page is the stored histories of some slots, and the date in Unix seconds at which they were true.
type page struct {
	first     uint32
	saved     uint64
	histories []history
}

func (p *page) Code(c *codec.Coder) {
	codec.Uint(c, &p.first)
	codec.Uint(c, &p.saved)
	codec.List(c, &p.histories, pageSlots)
}

func (h *history) Code(c *codec.Coder) {
	c.Fixed(h.occupant[:])
	c.Fixed(h.identity[:])
	h.standing.Code(c)
	c.Fixed(h.lan[:])
	c.Bool(&h.located)
	c.Bool(&h.mobile)
	codec.Uint(c, &h.seen)
	for _, d := range []*time.Duration{&h.unheard, &h.silent} {
		seconds := uint64(*d / time.Second)
		if codec.Uint(c, &seconds); c.Decoding() {
			*d = roll.Seconds(seconds)
		}
	}
}

// A sponsorPage has the sponsors of the same slots as a page.
type sponsorPage struct {
	first    uint32
	sponsors [][]sponsor
}

func (p *sponsorPage) Code(c *codec.Coder) {
	codec.Uint(c, &p.first)
	codec.ListOf(c, &p.sponsors, pageSlots, func(c *codec.Coder, list *[]sponsor) {
		codec.ListOf(c, list, maxSponsors, func(c *codec.Coder, s *sponsor) { codec.Uint(c, &s.slot) })
	})
}

// An expiredRow is one depot of register.expired, rounded up.
type expiredRow struct {
	depot roster.Depot
	count uint32
}

func (r *expiredRow) Code(c *codec.Coder) {
	codec.Uint(c, &r.depot)
	codec.Uint(c, &r.count)
}

type expiredRows []expiredRow

func (r *expiredRows) Code(c *codec.Coder) { codec.List(c, (*[]expiredRow)(r), roster.MaxSlots) }

func (g *register) save(disk *kv.Writer) {
	now := uint64(max(0, g.now().Unix()))
	for first := 0; first < len(g.machines); first += pageSlots {
		p, beside := page{first: uint32(first), saved: now}, sponsorPage{first: uint32(first)}
		for _, m := range g.machines[first:min(first+pageSlots, len(g.machines))] {
			p.histories, beside.sponsors = append(p.histories, m.history), append(beside.sponsors, m.sponsors)
		}
		rows.Put(disk, binary.BigEndian.AppendUint32([]byte(rows.Seen), p.first), &p)
		rows.Put(disk, binary.BigEndian.AppendUint32([]byte(rows.Sponsors), p.first), &beside)
	}
	var expired expiredRows
	for _, depot := range slices.Sorted(maps.Keys(g.expired)) {
		expired = append(expired, expiredRow{depot, uint32(math.Ceil(g.expired[depot]))})
	}
	rows.Put(disk, []byte(rows.Expired), &expired)
}

// load takes the time for which the signer was away off each machine's silence. The machine may have run meanwhile, and the disk may be from a backup.
func (g *register) load(disk kv.Reader, head *trust.State) error {
	pages, err := rows.Load[page](disk, rows.Seen)
	if err != nil {
		return err
	}
	g.machines, g.expired = make([]machine, head.Roster.Slots()), map[roster.Depot]float64{}
	for _, p := range pages {
		away := g.now().Sub(time.Unix(int64(p.saved), 0)).Abs()
		for i, h := range p.histories {
			if slot := uint64(p.first) + uint64(i); slot < uint64(len(g.machines)) {
				h.silent = max(0, h.silent-away)
				g.machines[slot].history = h
			}
		}
	}
	besides, err := rows.Load[sponsorPage](disk, rows.Sponsors)
	if err != nil {
		return err
	}
	for _, p := range besides {
		for i, sponsors := range p.sponsors {
			if slot := uint64(p.first) + uint64(i); slot < uint64(len(g.machines)) {
				g.machines[slot].sponsors = sponsors
			}
		}
	}
	stored, err := rows.Load[expiredRows](disk, rows.Expired)
	for _, expired := range stored {
		for _, row := range *expired {
			g.expired[row.depot] = float64(row.count)
		}
	}
	g.follow(head)
	return err
}
