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

// The actions. The table of arguments in event.go gives the keys that each needs.
const (
	// KillReplica sends SIGKILL, and restarts the replica after for_s.
	KillReplica Action = "kill_replica"
	// PauseReplica freezes it, with its sockets open.
	PauseReplica Action = "pause_replica"
	// IsolateReplica stalls every stream to and from it.
	IsolateReplica Action = "isolate_replica"
	// WipeReplica brings it back with an empty data directory.
	WipeReplica Action = "wipe_replica"
	// RollbackReplica brings it back with the disk that it had at to_s.
	RollbackReplica Action = "rollback_replica"
	// KillSigners, WipeSigners and RollbackSigners do the same to count signers, which keep their keys.
	KillSigners     Action = "kill_signers"
	WipeSigners     Action = "wipe_signers"
	RollbackSigners Action = "rollback_signers"
	// CutDepots has count depots silently lose everything outside themselves.
	CutDepots Action = "cut_depots"
	// CrashMachines is a silent power cut. During "any", it strikes at once, or as soon as a lagging machine has booted. During
	// "rotation", it starts a rotation if need be, and strikes before a random call on the disk or while the update is under way.
	// With who set to "traffic_relays", it strikes those.
	CrashMachines Action = "crash_machines"
	// FreezeMachines stops agents, tunnels and disks, with their sockets open. Who is "machines", "relays" or "traffic_relays".
	FreezeMachines Action = "freeze_machines"
	// SlowDisks adds sync_ms to each sync. Who is "machines", "relays", "signers" or "leader". For a server that needs Linux 5.8.
	SlowDisks Action = "slow_disks"
	// FullDisks fails every write of "machines" or "relays" with ENOSPC, even a write in place. Syncs, renames and removals work.
	FullDisks Action = "full_disks"
	// CloneMachines boots a copy of each disk at another address, and has both rotate.
	CloneMachines Action = "clone_machines"
	// SkewClocks moves agents' wall clocks by by_s. WireGuard's timestamps keep the host's time.
	SkewClocks Action = "skew_clocks"
	// ConcurrentSigners has each signer submit updates_each revocations and admissions at one instant. Each pair of signers
	// revokes one machine twice, and admits two under one name.
	ConcurrentSigners Action = "concurrent_signers"
	// RemoveSigner in the mode "retire" hands a signer's vouches over. In the mode "compromised", the key first admits four
	// intruders and one legitimate machine, and is removed with a cut-off before them. The legitimate machines are kept. The
	// intruders go on calling, and the key goes on signing.
	RemoveSigner Action = "remove_signer"
	// RevokeMachines revokes count machines at once, with approvals where the policy wants them.
	RevokeMachines Action = "revoke_machines"
	// SuspendMachines suspends them in mid-transfer, and resumes them after for_s. Each then makes an exchange with the same peer.
	SuspendMachines Action = "suspend_machines"
	// BurstJoins has count machines join at once.
	BurstJoins Action = "burst_joins"
	// Lie has a liar with the replicas' keys serve that many machines, whole depots first. The mode is "withhold", "rollback",
	// "forge", "split_view" or "fake_disable". What the machines submit is still sealed. A lie that has reached nobody by its end
	// goes on until it has, for up to 8 s.
	Lie Action = "lie"
	// Intruders try unsigned, revoked and rotated-out keys in turn. Half show a credential, and then start WireGuard whatever the
	// answer. Half go straight to a WireGuard handshake.
	Intruders Action = "intruders"
	// Disable presents a "valid" secret at one signer, or a "wrong" secret at every server and 100 machines.
	Disable Action = "disable"
	// Roam silently gives count handhelds new addresses. Each counts as connected again 1 s later, with no time to catch up.
	Roam Action = "roam"
	// DisturbServers has the count busiest peers "rotate", or "restart" after a power cut of no length. Each has that many
	// callers, which send every 100 ms from 5 s before the event until at least 12 s after it.
	DisturbServers Action = "disturb_servers"
	// ChangeRules forbids count pairs of tags, each with a transfer under way, and allows as many others.
	ChangeRules Action = "change_rules"
)

// The values of Event.Who, Event.During, Event.How, Event.Mode and Event.Secret.
//
// "machines" are drawn at random. "relays" are the machines that pass the log on: when the event fires, the lab goes round the
// depots, largest first, and takes from each the machine that the most others follow. "traffic_relays" are the relays that the
// log names.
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
//
// Events may overlap, and a node stays down until the last fault on it has ended. At the end of each event with for_s, a signer
// submits a marker: the admission of a machine that never boots. Recovery is the time until machines hold the marker.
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
