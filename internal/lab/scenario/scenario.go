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

// A Scenario is one run of the lab. Times are seconds, and count from the start of the load. A skew is a Zipf exponent: 0
// spreads things evenly, and a higher value gives more to the first few.
type Scenario struct {
	// Name is the title of the report.
	Name string `json:"name"`
	// Seed decides the fleet, its history, the load and the victims of each event.
	Seed int64 `json:"seed"`
	// Disk is "real" for files and fsyncs, or "memory" for disks that drop unsynced writes at a crash. By default the fleet's
	// size decides.
	Disk string `json:"disk,omitempty"`
	// Fleet is what exists before the run.
	Fleet Fleet `json:"fleet"`
	// Lag lists shares of the machines that start behind the head. They boot at time 0, and the others are connected before
	// then.
	Lag []Lag `json:"lag"`
	// Duration is how long the load lasts. The fleet then gets 10 s to settle, or up to 120 s while updates are unsaved or
	// still spreading.
	Duration Seconds `json:"duration_s"`
	// Load is the steady work. Each kind of work arrives as a Poisson stream.
	Load Load `json:"load"`
	// Network puts delay, a bandwidth cap and loss between the sites. Without it, nothing is slowed.
	Network *Network `json:"network,omitempty"`
	// Events lists the faults and bursts, which may overlap.
	Events []Event `json:"events"`
}

// Fleet is what exists before the run. A skew is a Zipf exponent.
type Fleet struct {
	// Machines is the number of machines in the roster, apart from the traffic relays.
	Machines int `json:"machines"`
	// Depots is the number of depots.
	Depots int `json:"depots"`
	// DepotSkew is the skew of the depots' sizes.
	DepotSkew float64 `json:"depot_skew"`
	// Signers is the number of signers. There are always three replicas.
	Signers int `json:"signers"`
	// SignerSkew is the skew of admissions among the signers.
	SignerSkew float64 `json:"signer_skew"`
	// History is the number of updates that are already in the log.
	History int `json:"history"`
	// OutboundOnly is the share of the depots that cannot be dialled from outside. The load then goes only where it can dial.
	OutboundOnly float64 `json:"outbound_only,omitempty"`
	// Running is how many of the machines boot, in whole depots where possible. The rest are switched off. By default all
	// boot.
	Running int `json:"running,omitempty"`
	// DataCentre is how many of the running machines form a data centre, with no cap, no NAT and the least delay. They are the
	// busiest callees, and are spared from revocations and random faults.
	DataCentre int `json:"data_centre,omitempty"`
	// NAT puts shares of the depots behind each kind of NAT. Those depots all use the same private range.
	NAT NATShares `json:"nat,omitzero"`
	// TrafficRelays is how many further machines the log names as relays. Pairs that cannot dial each other need at least one.
	TrafficRelays int `json:"traffic_relays,omitempty"`
	// Tags gives the network access rules, and each machine one of that many tags. The load then also tries some forbidden
	// exchanges.
	Tags int `json:"tags,omitempty"`
}

// Lag starts a share of the machines behind the head.
type Lag struct {
	// Share is the share of the machines, from 0 to 1.
	Share float64 `json:"share"`
	// Behind is a number of updates, or "all" to leave a machine only its keys, its credential and the genesis. A machine that
	// has joined or rotated since starts less far behind.
	Behind Behind `json:"behind"`
}

// Load is the open-loop work of the timed part.
type Load struct {
	// Joins is the rate at which blank machines boot with a token. Each then makes an exchange.
	Joins float64 `json:"joins_per_s"`
	// Rotations is the rate of key rotations. Each is followed by an exchange with the new key.
	Rotations float64 `json:"rotations_per_s"`
	// Revocations is the rate of revocations. The signers take turns, and gather approvals once a budget is spent.
	Revocations float64 `json:"revocations_per_s"`
	// Exchanges is the rate of exchanges. A payload is sent again every 200 ms, for up to 10 s.
	Exchanges float64 `json:"peer_exchanges_per_s"`
	// PeerSkew is the skew of exchanges among the callees.
	PeerSkew float64 `json:"peer_skew"`
	// RotationSkew is the skew of rotations among the machines.
	RotationSkew float64 `json:"rotation_skew"`
}

// Network slows each depot's way to everything outside it.
type Network struct {
	// RTT is the range, low and high, from which each depot's round trip to the outside is drawn.
	RTT []float64 `json:"rtt_ms"`
	// DepotMbit is the bandwidth of each depot's line, in Mbit/s each way.
	DepotMbit float64 `json:"depot_mbit"`
	// ServersRTT is the same kind of range for each replica and each signer. The delays of two sites add up.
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
