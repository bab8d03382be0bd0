package control

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
)

// The routes of the nodes that hold the whole log: signers and replicas.
var (
	MachinesRoute = Route[Query, Machines]{Path: "/v1/machines"}
	// UnsureRoute lists those that MachinesRoute leaves out although they may match, because blocks or their tokens' labels are missing.
	UnsureRoute = Route[Query, Machines]{Path: "/v1/machines/unsure"}
	// LostAdmissionsRoute takes a height.
	LostAdmissionsRoute = Route[uint64, LostAdmissions]{Path: "/v1/machines/lost"}
	// ResolveRoute finds the one machine that each text names, or none.
	ResolveRoute = Route[[]string, []Resolution]{Path: "/v1/resolve"}
	// LookUpRoute is ResolveRoute without the work that a revocation does not need.
	LookUpRoute = Route[LookUp, []Resolution]{Path: "/v1/look-up"}
	LogRoute    = Route[LogRequest, []LogEntry]{Path: "/v1/log"}
	// BlocksRoute returns some of the blocks after a height.
	BlocksRoute = Route[uint64, Blocks]{Path: "/v1/blocks"}
	// StampsRoute returns some of the signers' stamps from a height upward.
	StampsRoute = Route[uint64, Stamps]{Path: "/v1/stamps"}
	// SnapshotRoute copies the store to data/ in a new scratch folder of the
	// directory, and returns that folder's name. The caller removes it.
	SnapshotRoute = Route[None, string]{Path: "/v1/snapshot"}
)

// Query selects machines. Every field that is set must match.
type Query struct {
	// Name may hold the wildcards * and ?.
	Name  string `json:"name,omitempty"`
	Depot string `json:"depot,omitempty"`
	// Key is the start of an identity or node key.
	Key    string `json:"key,omitempty"`
	Signer string `json:"signer,omitempty"`
	State  string `json:"state,omitempty"`
	// Tags must all be the machine's, and Untagged asks for machines that have none.
	Tags     []string `json:"tags,omitempty"`
	Untagged bool     `json:"untagged,omitempty"`
	// Tokens are IDs, of which one must have admitted the machine.
	Tokens []trust.PublicKey `json:"tokens,omitempty"`
	// Issued is a height at or below which none of them had admitted any.
	Issued uint64 `json:"issued,omitempty"`
	// ByLabel says that the Tokens are those known to have some label. Any token whose label is not known may have it too.
	ByLabel bool `json:"by_label,omitempty"`
	// ByOwner says the same of an owner. Only a token of lost blocks has one that is not known.
	ByOwner bool `json:"by_owner,omitempty"`
	Page    Page `json:"page,omitzero"`
	// Idle asks a signer for the machines that it has not heard from for that long. It goes by IdleRoute.
	Idle time.Duration `json:"-"`
}

// A Page, if it has a Limit, asks for the first machines above an identity, in the order of identities. Any Depots confine it.
type Page struct {
	After  trust.PublicKey `json:"after"`
	Limit  int             `json:"limit"`
	Depots []string        `json:"depots,omitempty"`
}

// LostAdmissions are those above some height that lie in lost blocks.
type LostAdmissions struct {
	Machines []Machine `json:"machines"`
	// Forgotten counts those of machines that went in lost blocks too.
	Forgotten int `json:"forgotten"`
}

// The states of a Machine.
const (
	StateTrusted = "trusted"
	// StateCutOff is a machine vouched for by a stolen signer after its cut-off.
	StateCutOff = "cut-off"
	// StateBlocked is a machine blocked by a denial that the log has yet to settle.
	StateBlocked = "blocked"
	// StateSuspended is a machine that keeps its name and mesh address, and is refused until it is resumed.
	StateSuspended = "suspended"
	// StateReinstated is a machine whose revocation was undone, and which has yet to come back with a new node key.
	StateReinstated = "reinstated"
	// StateUnknown is a machine of which the log has had only the roster's entry since a recovery.
	StateUnknown = "unknown"
	StateRevoked = "revoked"
	StateLeft    = "left"
	// StateAny is for a Query that wants machines in every state.
	StateAny = "any"
)

// MaxExplained is the most texts in one ResolveRoute call whose machines come with a Chain.
const MaxExplained = 16

// Machine is a credential and what the head makes of it.
type Machine struct {
	Name       string          `json:"name"`
	Depot      string          `json:"depot"`
	State      string          `json:"state"`
	Reason     string          `json:"reason,omitempty"`
	MeshIP     netip.Addr      `json:"mesh_ip"`
	Address    netip.AddrPort  `json:"address"`
	Identity   trust.PublicKey `json:"identity"`
	NodeKey    trust.NodeKey   `json:"node_key"`
	Generation uint32          `json:"generation"`
	Slot       uint32          `json:"slot"`
	Admitted   uint64          `json:"admitted"`
	Voucher    string          `json:"voucher"`
	Vouched    uint64          `json:"vouched"`
	// Relabelled is the height of its latest rename or move, or 0. Only lists have it.
	Relabelled uint64 `json:"-"`
	// Tags are those that it has, or had when it went.
	Tags []string `json:"tags,omitempty"`
	// Term is likewise.
	Term
	// LastSeen is set by a signer, for one machine or for a list of the idle.
	LastSeen *Sighting `json:"last_seen,omitempty"`
	// Revoked is set for a machine whose revocation the log has.
	Revoked *Decision `json:"revoked,omitempty"`
	// CutOff says that it has gone, and that a stolen signer had vouched for it after its cut-off.
	CutOff bool `json:"cut_off,omitempty"`
	// Suspended is set while the log has it suspended, even if it is blocked too.
	Suspended *Suspension `json:"suspended,omitempty"`
	// Suspending says that it is blocked, and only by suspensions.
	Suspending bool `json:"suspending,omitempty"`
	// Owner is the one that its token named. Lists leave it out.
	Owner string `json:"owner,omitempty"`
	// Returns are its earlier revocations. Lists leave them out.
	Returns []Return `json:"reinstatements,omitempty"`
	// Chain is the signatures from the node key to a current signer. Lists leave it out.
	Chain []string `json:"chain,omitempty"`
}

// Machines is a list, which may hold the whole fleet. It crosses the socket in
// binary, which is several times quicker than JSON, and without the Chains.
type Machines []Machine

// Code implements codec.Value.
func (list *Machines) Code(c *codec.Coder) {
	count := uint32(len(*list))
	if codec.Uint(c, &count); count > maxListed {
		c.Reject("a list of %d machines", count)
	} else if int(count) != len(*list) {
		*list = make(Machines, count) // at once: growing it costs more than decoding does
	}
	for i := range *list {
		(*list)[i].code(c)
	}
	// What later releases added comes last, and only if it is needed, so a command and a daemon of different releases can share a list.
	isRelabelled := func(m Machine) bool { return m.Relabelled > 0 }
	hasMore := func(m Machine) bool {
		return isRelabelled(m) || m.Suspended != nil || m.Suspending || m.CutOff || len(m.Tags) > 0 || m.Term != Term{} || m.Revoked != nil && m.Revoked.Cause != ""
	}
	if c.AtEnd() || !c.Decoding() && !slices.ContainsFunc(*list, func(m Machine) bool { return m.Revoked != nil || hasMore(m) }) {
		return
	}
	for i := range *list {
		codec.Optional(c, &(*list)[i].Revoked)
	}
	if c.AtEnd() || !c.Decoding() && !slices.ContainsFunc(*list, hasMore) {
		return
	}
	for i := range *list {
		codec.Optional(c, &(*list)[i].Suspended)
		c.Bool(&(*list)[i].Suspending)
		c.Bool(&(*list)[i].CutOff)
		codeNames(c, &(*list)[i].Tags)
		(*list)[i].codeTerm(c)
		if revoked := (*list)[i].Revoked; revoked != nil {
			codeTexts(c, &revoked.Cause)
		}
	}
	if c.AtEnd() || !c.Decoding() && !slices.ContainsFunc(*list, isRelabelled) {
		return
	}
	for i := range *list {
		codec.Uint(c, &(*list)[i].Relabelled)
	}
}

// maxListed is about as many machines as fit in one reply.
const maxListed = maxReply / 128

func (m *Machine) code(c *codec.Coder) {
	codeTexts(c, &m.Name, &m.Depot, &m.State, &m.Reason, &m.Voucher)
	c.Address(&m.Address)
	m.Identity.Code(c)
	m.NodeKey.Code(c)
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Slot)
	codec.Uint(c, &m.Admitted)
	codec.Uint(c, &m.Vouched)
	host, _ := trust.HostOf(m.MeshIP)
	codec.Uint(c, &host)
	if c.Decoding() {
		m.MeshIP = trust.HostAddress(host)
	}
}

// Blocks are encoded trust.SealedBlocks. They too cross the socket in binary.
type Blocks [][]byte

// Code implements codec.Value.
func (list *Blocks) Code(c *codec.Coder) {
	codec.ListOf(c, (*[][]byte)(list), maxReply, func(c *codec.Coder, block *[]byte) { c.Bytes(block, maxReply) })
}

// Stamps is one page of a server's stamps.
type Stamps struct {
	List stamp.List `json:"list"`
	// Next is the height at which the next page begins, or 0 if this is the last.
	Next uint64 `json:"next"`
}

// Target names the machine's admission.
func (m *Machine) Target() trust.Target {
	return trust.Target{Identity: m.Identity, Slot: m.Slot, Admitted: m.Admitted}
}

// Targets names the admissions of some machines.
func Targets(machines []Machine) []trust.Target {
	targets := make([]trust.Target, len(machines))
	for i := range machines {
		targets[i] = machines[i].Target()
	}
	return targets
}

// Gone reports whether the machine has left the roster.
func (m *Machine) Gone() bool { return m.State == StateRevoked || m.State == StateLeft }

// Revoking reports whether the machine is blocked by anything but a suspension that has yet to be sealed.
func (m *Machine) Revoking() bool { return m.State == StateBlocked && !m.Suspending }

// HowToResume says who may end a suspended machine's suspension.
func (m *Machine) HowToResume() string {
	if m.Suspended.Resumer == "" {
		return "with approvals"
	}
	return "on " + m.Suspended.Resumer + " alone" + IfGranter(*m) + ", or with approvals"
}

// IfGranter qualifies what one signer may do alone to some machines.
func IfGranter(machines ...Machine) string {
	if slices.ContainsFunc(machines, func(m Machine) bool { return len(m.Tags) > 0 }) {
		return " if it may give the tags"
	}
	return ""
}

// A LookUp asks for the machines that some texts name, without their chains of signatures.
type LookUp struct {
	Texts []string `json:"texts"`
	// Current spares the pass over all machines that finds the last holder of a name or mesh address which no machine has now.
	Current bool `json:"current,omitempty"`
}

// Resolution is a machine, or why a text names none.
type Resolution struct {
	Machine *Machine `json:"machine,omitempty"`
	Problem string   `json:"problem,omitempty"`
	// Ambiguous says that the text could mean several machines.
	Ambiguous bool `json:"ambiguous,omitempty"`
	// Doubt says why the text may mean a machine that is in, though it led to none or to one that has gone.
	Doubt string `json:"doubt,omitempty"`
	// Predecessor is the last revoked machine that had the name or mesh address before Machine did.
	// One that had already left when it was to be revoked counts too.
	Predecessor *Machine `json:"predecessor,omitempty"`
	// LostPredecessor says that there may be one, which joined and went in lost blocks.
	LostPredecessor bool `json:"lost_predecessor,omitempty"`
	// Early says that the text is a mesh address, and that the node lacks the roster of a head that it knows to be sealed.
	Early bool `json:"early,omitempty"`
}

// LogRequest asks for the newest entries at or below a height.
type LogRequest struct {
	// Before is one more than the highest height wanted. Zero means the head.
	Before uint64 `json:"before,omitempty"`
	Limit  int    `json:"limit"`
}

// LogEntry is one update in the log.
type LogEntry struct {
	Height uint64     `json:"height"`
	Head   trust.Hash `json:"head"`
	// Time is the coordinator's word.
	Time   time.Time  `json:"time"`
	Update trust.Hash `json:"update"`
	Kind   string     `json:"kind"`
	// By names the signer or machine that made the update alone, or else all who approved it.
	By []string `json:"by"`
	// Proposer is the one of them who proposed a revocation, if this node knows.
	Proposer string   `json:"proposer,omitempty"`
	Items    []string `json:"items"`
	// Refused are the places in Items of the machines that the log's rules left as they were.
	Refused []int `json:"refused,omitempty"`
}

// Authors is By as text, with the proposer marked.
func (e LogEntry) Authors() string {
	names := slices.Clone(e.By)
	if i := slices.Index(names, e.Proposer); i >= 0 {
		names[i] += " (proposer)"
	}
	return strings.Join(names, ", ")
}

// BackUpStopped is the hint for a node that gives no snapshot.
const BackUpStopped = "stop it and repeat the backup, which then writes nothing to its disk"

// SameMachine reports whether two targets are of one admission, though either may be a stand-in's.
func SameMachine(a, b trust.Target) bool { return a.MayName(b) || b.MayName(a) }

// A Passage is what the gates of machines do with a peer, once they have the same head and denials as the server.
type Passage uint8

// The passages are in order, so that of a pair is the lesser of the two.
const (
	Barred Passage = iota
	// MayPass is for a machine whose credential the log lacks.
	MayPass
	Passes
)

// Passage says whether the machine's peers accept it. With the lock off they take a replica's word in place of its vouch.
func (m *Machine) Passage(lockOff bool) Passage {
	switch {
	case m.State == StateTrusted, m.State == StateCutOff && lockOff && m.Suspended == nil:
		return Passes
	case m.State == StateUnknown:
		return MayPass
	}
	return Barred
}
