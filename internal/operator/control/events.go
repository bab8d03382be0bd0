package control

import (
	"errors"
	"math"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// EventsRoute returns the next page of events, from a signer or a replica.
var EventsRoute = Route[EventQuery, Events]{Path: "/v1/events"}

// An EventID is an event's place in the log. It is the same on every server, and under every filter.
type EventID struct {
	Height uint64
	// Index orders the block's events. It may skip numbers.
	Index uint32
}

// EndOf returns the place after all the events of a block.
func EndOf(height uint64) EventID { return EventID{height, math.MaxUint32} }

// MarshalText writes HEIGHT.INDEX, or only the height for the end of a block.
func (id EventID) MarshalText() ([]byte, error) {
	text := strconv.AppendUint(make([]byte, 0, 16), id.Height, 10)
	if id == EndOf(id.Height) {
		return text, nil
	}
	return strconv.AppendUint(append(text, '.'), uint64(id.Index), 10), nil
}

// UnmarshalText reads what MarshalText writes.
func (id *EventID) UnmarshalText(text []byte) error {
	first, second, indexed := strings.Cut(string(text), ".")
	height, err := strconv.ParseUint(first, 10, 63)
	index := uint64(math.MaxUint32)
	if err == nil && indexed {
		index, err = strconv.ParseUint(second, 10, 32)
	}
	if err != nil {
		return errors.New("want a height such as 120, or an event's ID such as 120.3")
	}
	*id = EventID{height, uint32(index)}
	return nil
}

// An EventQuery asks for the events after a place. Every filter that is set must match.
type EventQuery struct {
	After EventID `json:"after"`
	// Wait holds the call for a moment if the log has nothing new.
	Wait   bool     `json:"wait,omitempty"`
	Kinds  []string `json:"kinds,omitempty"`
	Depots []string `json:"depots,omitempty"`
	// Machine is an identity, or a name or mesh address, which stands for each machine that has had it.
	Machine string `json:"machine,omitempty"`
}

// An Event is one sealed change to one machine, or else a change that concerns no machine, which has a Detail.
type Event struct {
	ID     EventID `json:"id"`
	Height uint64  `json:"height"`
	// Time is the coordinator's date of the block.
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	// By names the signer or machine that made the change alone, or else all who approved it.
	By       []string        `json:"by,omitempty"`
	Name     string          `json:"name,omitempty"`
	Identity trust.PublicKey `json:"identity,omitzero"`
	MeshIP   netip.Addr      `json:"mesh_ip,omitzero"`
	Depot    string          `json:"depot,omitempty"`
	// Token is the ID of the token on which a machine was admitted.
	Token  trust.PublicKey `json:"token,omitzero"`
	Note   *Note           `json:"note,omitempty"`
	Detail string          `json:"detail,omitempty"`
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Coder) {
	codec.Uint(c, &e.Height)
	codec.Uint(c, &e.ID.Index)
	codeTime(c, &e.Time)
	codeTexts(c, &e.Kind, &e.Name, &e.Depot, &e.Detail)
	codeNames(c, &e.By)
	e.Identity.Code(c)
	e.Token.Code(c)
	codec.Optional(c, &e.Note)
	address := netip.AddrPortFrom(e.MeshIP, 0)
	c.Address(&address)
	if c.Decoding() {
		e.ID.Height, e.MeshIP = e.Height, address.Addr()
	}
}

// Events is one page, which crosses the socket in binary. It may be empty although more follow.
type Events struct {
	List []Event
	// Through is the last height that the page covers, and Head the node's own.
	Through, Head uint64
	// Stale says that the node has heard from no quorum of late, so its silence means nothing.
	Stale bool
}

// Code implements codec.Value.
func (page *Events) Code(c *codec.Coder) {
	codec.List(c, &page.List, maxListed)
	codec.Uint(c, &page.Through)
	codec.Uint(c, &page.Head)
	c.Bool(&page.Stale)
}
