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
	// KillReplica kills the replica with SIGKILL, and starts it again at the end.
	KillReplica Action = "kill_replica"
	// PauseReplica freezes the replica, with its sockets open.
	PauseReplica Action = "pause_replica"
	// IsolateReplica stalls every stream to and from the replica.
	IsolateReplica Action = "isolate_replica"
	// WipeReplica restarts the replica with an empty data directory.
	WipeReplica Action = "wipe_replica"
	// RollbackReplica restarts the replica with the disk that it had at an earlier time.
	RollbackReplica Action = "rollback_replica"
	// KillSigners kills signers with SIGKILL, and starts them again at the end.
	KillSigners Action = "kill_signers"
	// WipeSigners restarts signers with their keys and no data.
	WipeSigners Action = "wipe_signers"
	// RollbackSigners restarts signers with the disks that they had at an earlier time.
	RollbackSigners Action = "rollback_signers"
	// CutDepots silently cuts depots off from everything outside them.
	CutDepots Action = "cut_depots"
	// CrashMachines cuts the power of machines, and tells their peers nothing. It may also be given "who", to strike
	// "traffic_relays".
	CrashMachines Action = "crash_machines"
	// FreezeMachines stops the agents, tunnels and disks of machines, with their sockets open.
	FreezeMachines Action = "freeze_machines"
	// SlowDisks delays each sync. On a server that needs Linux 5.8.
	SlowDisks Action = "slow_disks"
	// FullDisks fails every write on machines with ENOSPC, even a write in place.
	FullDisks Action = "full_disks"
	// CloneMachines boots a copy of each machine's disk at another address, and has both copies rotate.
	CloneMachines Action = "clone_machines"
	// SkewClocks makes the wall clocks of agents jump. WireGuard's own timestamps keep the host's time.
	SkewClocks Action = "skew_clocks"
	// ConcurrentSigners has signers submit conflicting revocations and admissions at one instant.
	ConcurrentSigners Action = "concurrent_signers"
	// RemoveSigner removes a signer. A compromised key first admits intruders, and goes on signing after its removal.
	RemoveSigner Action = "remove_signer"
	// RevokeMachines revokes machines all at once, with approvals if the policy needs them.
	RevokeMachines Action = "revoke_machines"
	// BurstJoins has new machines join all at once.
	BurstJoins Action = "burst_joins"
	// Lie has an attacker with the replicas' keys serve some machines, whole depots first. Submitted updates are still sealed.
	Lie Action = "lie"
	// Intruders has unsigned, revoked and rotated-out keys try to reach members. Half of them go straight to a WireGuard
	// handshake.
	Intruders Action = "intruders"
	// ChangeRules forbids calls between some pairs of tags while they have a transfer under way, and allows as many new pairs.
	ChangeRules Action = "change_rules"
	// Disable presents a valid disablement secret at one signer, or a wrong one at every server and 100 machines.
	Disable Action = "disable"
)

// The values of Event.Who, Event.During, Event.Mode and Event.Secret.
const (
	WhoMachines      = "machines"
	WhoRelays        = "relays"
	WhoSigners       = "signers"
	WhoTrafficRelays = "traffic_relays"
	WhoLeader        = "leader"

	DuringAny      = "any"
	DuringRotation = "rotation"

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
	BurstJoins:        {"count"},
	Lie:               {"mode", "machines", "for_s"},
	Intruders:         {"count"},
	ChangeRules:       {"count"},
	Disable:           {"secret"},
}

// An Event is one scheduled action. It sets only the fields that its action takes.
type Event struct {
	// At is when the event begins.
	At Seconds `json:"at_s"`
	// Do is the event's action, which decides the other keys that it needs.
	Do Action `json:"do"`
	// Replica is 0 to 2, "all", or "leader" for whichever replica leads when the event begins.
	Replica Replica `json:"replica"`
	// For is how long the fault lasts.
	For Seconds `json:"for_s"`
	// To is the earlier time whose disk a rolled-back server gets.
	To Seconds `json:"to_s"`
	// By is how far the clocks jump, and may be negative.
	By Seconds `json:"by_s"`
	// Count is how many machines, signers, depots or pairs of tags the action takes.
	Count int `json:"count"`
	// Who is the kind of victim. "machines" are drawn at random, "relays" are the machines at the top of the depots' trees,
	// and "traffic_relays" are those that the log names. Slow disks can also strike "signers" or the "leader".
	Who string `json:"who"`
	// SyncMS is how many milliseconds each sync is delayed.
	SyncMS float64 `json:"sync_ms"`
	// During is "any" to cut the power at once, or "rotation" to cut it at a random step of a rotation.
	During string `json:"during"`
	// Signers is how many signers act at once.
	Signers int `json:"signers"`
	// UpdatesEach is how many updates each of those signers submits.
	UpdatesEach int `json:"updates_each"`
	// Signer is the number of the signer to remove, from 0.
	Signer int `json:"signer"`
	// Mode is "retire" or "compromised" for a removal. For a lie it is "withhold", "rollback", "forge", "split_view" or
	// "fake_disable".
	Mode string `json:"mode"`
	// Machines is how many machines are lied to.
	Machines int `json:"machines"`
	// Secret is "valid" or "wrong".
	Secret string `json:"secret"`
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
