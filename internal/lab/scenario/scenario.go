// Package scenario reads the files that tell the lab what to run: a fleet, a
// load on it and a schedule of faults. It refuses whatever it does not
// understand, so a misspelt fault cannot pass as a quiet run.
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// Replicas is the size of the coordinator in every scenario.
const Replicas = 3

// The kinds of disk that machines can have.
const (
	RealDisk   = "real"
	MemoryDisk = "memory"
)

const maxFileBytes = 4 << 20

// A Scenario is one run of the lab.
//
// After the load and the last fault, the fleet gets 10 s to settle, and up to 120 s while updates are unsaved or still
// spreading. Then the machines that lagged, crashed, froze, were cut off or were handed over each make an exchange, up to some
// thousands.
type Scenario struct {
	Name string `json:"name"`
	Seed int64  `json:"seed"`
	// Disk is RealDisk, MemoryDisk, or empty to choose by the fleet's size.
	Disk     string   `json:"disk,omitempty"`
	Fleet    Fleet    `json:"fleet"`
	Lag      []Lag    `json:"lag"`
	Duration Seconds  `json:"duration_s"`
	Load     Load     `json:"load"`
	Network  *Network `json:"network,omitempty"`
	Events   []Event  `json:"events"`
}

// Fleet is what exists before the run. A skew is a Zipf exponent, and rank 0 is the busiest.
type Fleet struct {
	Machines   int     `json:"machines"`
	Depots     int     `json:"depots"`
	DepotSkew  float64 `json:"depot_skew"`
	Signers    int     `json:"signers"`
	SignerSkew float64 `json:"signer_skew"`
	// History counts the updates already in the log.
	History int `json:"history"`
	// OutboundOnly is the share of the depots that cannot be dialled from outside.
	// Exchanges, transfers and intruders then go only where they can dial.
	OutboundOnly float64 `json:"outbound_only,omitempty"`
	// Running, unless it is 0, is how many of the machines boot. The rest are only in the roster.
	// Whole depots are drawn. The load, lag and events leave the others alone.
	Running int `json:"running,omitempty"`
	// DataCentre is how many of the machines, and of those that run, stand in the data centre and in no depot.
	// It has no cap, no NAT and the lowest delay. Its machines take the top ranks of Load.PeerSkew, and are never revoked.
	DataCentre int `json:"data_centre,omitempty"`
	// SlowRelays and SlowServer make the agents of the traffic relays, and of the busiest peer, so many times slower from the start
	// of the load. A small fleet then loads them as a large one would. The checker excuses nothing for it.
	SlowRelays int `json:"slow_relays,omitempty"`
	SlowServer int `json:"slow_server,omitempty"`
	// NAT puts shares of the depots behind NAT. Pairs that cannot dial each other then need TrafficRelays: the checker excuses
	// none.
	NAT NATShares `json:"nat,omitzero"`
	// TrafficRelays is how many further machines the log names as relays.
	// There are up to 64, each in a site of its own.
	TrafficRelays int `json:"traffic_relays,omitempty"`
	// Tags gives the network access rules, and each machine one of that many tags.
	// The rules let each of the 4 to 50 tags call the data centre, itself and half of the others.
	Tags int `json:"tags,omitempty"`
	// Roaming is the share of each depot's machines that are handhelds, each alone behind a carrier's NAT.
	// That NAT picks random ports, and adds 40 ms of round trip. A handheld shares no line with its depot.
	Roaming float64 `json:"roaming,omitempty"`
}

// Lag starts a share of the machines behind the head.
//
// Those boot at time 0, and the rest are connected before. A machine that has joined or rotated since that head starts less far
// behind.
type Lag struct {
	Share  float64 `json:"share"`
	Behind Behind  `json:"behind"`
}

// Load is the open-loop work of the timed part.
//
// Each kind is a Poisson stream with exactly its expected length. A refused update is tried again until it is saved.
//
//   - A join boots a blank machine with the token of a signer picked by Fleet.SignerSkew, and then makes an exchange.
//   - A rotation is of a machine picked by RotationSkew, which then makes an exchange with its new key.
//   - Revocations go round the signers, with approvals once their tickets are spent. The machine has been streaming to a peer
//     for 5.1 s, and keeps running afterwards.
//   - An exchange goes from any running member to a peer picked by PeerSkew, or to a neighbour if its depot is cut off. The
//     payload is sent again every 200 ms, for up to 10 s.
type Load struct {
	Joins        float64 `json:"joins_per_s"`
	Rotations    float64 `json:"rotations_per_s"`
	Revocations  float64 `json:"revocations_per_s"`
	Exchanges    float64 `json:"peer_exchanges_per_s"`
	PeerSkew     float64 `json:"peer_skew"`
	RotationSkew float64 `json:"rotation_skew"`
}

// Network slows each depot's way to everything outside it.
type Network struct {
	// RTT is the range, low and high, of a depot's round trip in milliseconds.
	RTT       []float64 `json:"rtt_ms"`
	DepotMbit float64   `json:"depot_mbit"`
	// ServersRTT, if given, is the same range for each replica and each signer.
	// The round trips of two sites add up.
	ServersRTT []float64 `json:"servers_rtt_ms,omitempty"`
	// Loss is the share of packets lost between any two sites, each way.
	Loss float64 `json:"loss,omitempty"`
}

// Seconds is a length of time, or an instant counted from the start of the load.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Behind is a number of updates, or BehindAll.
type Behind int

// BehindAll leaves a machine only its keys, its credential and the genesis.
const BehindAll Behind = -1

// MarshalJSON writes a number or "all".
func (b Behind) MarshalJSON() ([]byte, error) {
	if b == BehindAll {
		return []byte(`"all"`), nil
	}
	return json.Marshal(int(b))
}

// UnmarshalJSON reads a number or "all".
func (b *Behind) UnmarshalJSON(data []byte) error {
	if string(data) == `"all"` {
		*b = BehindAll
	} else if err := json.Unmarshal(data, (*int)(b)); err != nil || *b < 0 {
		return fmt.Errorf(`behind is %s: want a number of updates or "all"`, data)
	}
	return nil
}

// Read reads and checks a scenario file.
func Read(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("%s: a scenario is at most %d bytes", path, maxFileBytes)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse decodes and checks a scenario. Events keep the file's order.
func Parse(data []byte) (*Scenario, error) {
	var s Scenario
	if err := decodeStrictly(data, &s); err != nil {
		var syntax *json.SyntaxError
		if errors.As(err, &syntax) {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return &s, nil
}

func decodeStrictly[T any](data []byte, into *T) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var mistyped *json.UnmarshalTypeError
	switch err := decoder.Decode(into); {
	case errors.As(err, &mistyped) && mistyped.Field != "":
		return fmt.Errorf("%s: want %s, got %s", mistyped.Field, mistyped.Type.Kind(), mistyped.Value)
	case errors.Is(err, io.EOF):
		return errors.New("the scenario is empty")
	case err != nil:
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the scenario")
	}
	return nil
}
