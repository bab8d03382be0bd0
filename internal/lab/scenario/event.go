package scenario

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Action is what an event does.
type Action string

// The actions.
const (
	KillReplica       Action = "kill_replica"
	PauseReplica      Action = "pause_replica"
	IsolateReplica    Action = "isolate_replica"
	WipeReplica       Action = "wipe_replica"
	RollbackReplica   Action = "rollback_replica"
	KillSigners       Action = "kill_signers"
	WipeSigners       Action = "wipe_signers"
	RollbackSigners   Action = "rollback_signers"
	CutDepots         Action = "cut_depots"
	CrashMachines     Action = "crash_machines"
	FreezeMachines    Action = "freeze_machines"
	SlowDisks         Action = "slow_disks"
	FullDisks         Action = "full_disks"
	CloneMachines     Action = "clone_machines"
	SkewClocks        Action = "skew_clocks"
	ConcurrentSigners Action = "concurrent_signers"
	RemoveSigner      Action = "remove_signer"
	RevokeMachines    Action = "revoke_machines"
	SuspendMachines   Action = "suspend_machines"
	BurstJoins        Action = "burst_joins"
	Lie               Action = "lie"
	Intruders         Action = "intruders"
	Disable           Action = "disable"
	Roam              Action = "roam"
	DisturbServers    Action = "disturb_servers"
	ChangeRules       Action = "change_rules"
)

// The values of Event.Who, Event.During, Event.How, Event.Mode and Event.Secret.
const (
	WhoMachines      = "machines"
	WhoRelays        = "relays"
	WhoSigners       = "signers"
	WhoTrafficRelays = "traffic_relays"
	WhoLeader        = "leader"

	DuringAny      = "any"
	DuringRotation = "rotation"

	HowRotate  = "rotate"
	HowRestart = "restart"

	Retire      = "retire"
	Compromised = "compromised"

	Withhold    = "withhold"
	Rollback    = "rollback"
	Forge       = "forge"
	SplitView   = "split_view"
	FakeDisable = "fake_disable"

	ValidSecret = "valid"
	WrongSecret = "wrong"
)

// arguments lists the keys that each action needs, beside at_s and do.
var arguments = map[Action][]string{
	KillReplica:       {"replica", "for_s"},
	PauseReplica:      {"replica", "for_s"},
	IsolateReplica:    {"replica", "for_s"},
	WipeReplica:       {"replica", "for_s"},
	RollbackReplica:   {"replica", "to_s", "for_s"},
	KillSigners:       {"count", "for_s"},
	WipeSigners:       {"count", "for_s"},
	RollbackSigners:   {"count", "to_s", "for_s"},
	CutDepots:         {"count", "for_s"},
	CrashMachines:     {"count", "for_s", "during"},
	FreezeMachines:    {"who", "count", "for_s"},
	SlowDisks:         {"who", "count", "sync_ms", "for_s"},
	FullDisks:         {"who", "count", "for_s"},
	CloneMachines:     {"count"},
	SkewClocks:        {"count", "by_s"},
	ConcurrentSigners: {"signers", "updates_each"},
	RemoveSigner:      {"signer", "mode"},
	RevokeMachines:    {"count"},
	SuspendMachines:   {"count", "for_s"},
	BurstJoins:        {"count"},
	Lie:               {"mode", "machines", "for_s"},
	Intruders:         {"count"},
	Disable:           {"secret"},
	Roam:              {"count"},
	DisturbServers:    {"count", "how", "callers"},
	ChangeRules:       {"count"},
}

// An Event is one scheduled action. It sets only the fields that its action takes.
type Event struct {
	At          Seconds `json:"at_s"`
	Do          Action  `json:"do"`
	Replica     Replica `json:"replica"`
	For         Seconds `json:"for_s"`
	To          Seconds `json:"to_s"`
	By          Seconds `json:"by_s"`
	Count       int     `json:"count"`
	Who         string  `json:"who"`
	SyncMS      float64 `json:"sync_ms"`
	During      string  `json:"during"`
	Signers     int     `json:"signers"`
	UpdatesEach int     `json:"updates_each"`
	Signer      int     `json:"signer"`
	Mode        string  `json:"mode"`
	Machines    int     `json:"machines"`
	How         string  `json:"how"`
	Callers     int     `json:"callers"`
	Secret      string  `json:"secret"`
}

// SyncTime is how long each sync of a slow disk takes.
func (e Event) SyncTime() time.Duration { return Seconds(e.SyncMS / 1000).Duration() }

// plainEvent has Event's fields without its methods.
type plainEvent Event

// keys lists those that the event has. A crash strikes machines at random unless it says who.
func (e Event) keys() []string {
	keys := append([]string{"at_s", "do"}, arguments[e.Do]...)
	if e.Do == CrashMachines && e.Who != "" {
		keys = append(keys, "who")
	}
	return keys
}

// Takes reports whether the action has that argument, such as "for_s".
func (a Action) Takes(key string) bool { return slices.Contains(arguments[a], key) }

func (a Action) check() error {
	if _, known := arguments[a]; !known {
		return fmt.Errorf("unknown event %q: want one of %v", a, slices.Sorted(maps.Keys(arguments)))
	}
	return nil
}

// UnmarshalJSON demands exactly the keys that the action takes.
func (e *Event) UnmarshalJSON(data []byte) error {
	var given map[string]json.RawMessage
	if err := json.Unmarshal(data, &given); err != nil {
		return fmt.Errorf("an event must be an object, not %.40s", data)
	}
	if err := decodeStrictly(data, (*plainEvent)(e)); err != nil {
		return fmt.Errorf("event %s: %w", given["do"], err)
	}
	if err := e.Do.check(); err != nil {
		return err
	}
	for _, key := range e.keys() {
		if value, ok := given[key]; !ok || string(value) == "null" {
			return fmt.Errorf("event %s at %v s needs %q", e.Do, e.At, key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		if !slices.Contains(e.keys(), key) {
			return fmt.Errorf("event %s at %v s takes %s, not %q", e.Do, e.At, strings.Join(arguments[e.Do], ", "), key)
		}
	}
	return nil
}

// MarshalJSON writes only the keys that the action takes.
func (e Event) MarshalJSON() ([]byte, error) {
	data, err := json.Marshal(plainEvent(e))
	if err != nil {
		return nil, err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return nil, err
	}
	maps.DeleteFunc(fields, func(key string, _ json.RawMessage) bool { return !slices.Contains(e.keys(), key) })
	return json.Marshal(fields)
}

// Replica is a replica's index, Leader or AllReplicas.
type Replica int

const (
	// Leader is whichever replica leads when the event fires.
	Leader Replica = -1
	// AllReplicas is the whole coordinator.
	AllReplicas Replica = -2
)

// MarshalJSON writes an index, "leader" or "all".
func (r Replica) MarshalJSON() ([]byte, error) {
	switch r {
	case Leader:
		return []byte(`"leader"`), nil
	case AllReplicas:
		return []byte(`"all"`), nil
	}
	return json.Marshal(int(r))
}

// UnmarshalJSON reads an index, "leader" or "all".
func (r *Replica) UnmarshalJSON(data []byte) error {
	switch string(data) {
	case `"leader"`:
		*r = Leader
	case `"all"`:
		*r = AllReplicas
	default:
		if err := json.Unmarshal(data, (*int)(r)); err != nil || *r < 0 || *r >= Replicas {
			return fmt.Errorf(`replica is %s: want 0 to %d, "leader" or "all"`, data, Replicas-1)
		}
	}
	return nil
}
