package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

var (
	// PollRoute asks the machines to report, and to do so again on reaching a
	// height. It returns the stamp for a FleetQuery's Since, once a poll has begun
	// that is newer than the call. Stamps rise, whatever the clock does. It gives FleetBusy if none can begin soon.
	PollRoute = Route[uint64, time.Time]{Path: "/v1/fleet/poll"}
	// HeldRoute asks the machines that have reported a DenialAlarm since a stamp for the revocations behind it.
	// It returns once they have answered, or after a few seconds. It gives FleetBusy as PollRoute does.
	HeldRoute = Route[time.Time, None]{Path: "/v1/fleet/held"}
	// FleetRoute sums up the reports that have come so far.
	FleetRoute = Route[FleetQuery, Fleet]{Path: "/v1/fleet"}
	// GenesisRoute returns the encoded genesis checkpoint.
	GenesisRoute = Route[None, []byte]{Path: "/v1/genesis"}
)

const fleetBusy = "busy: the fleet is being polled too often"

// FleetBusy returns the error of a poll that machines could not be relied on to answer.
func FleetBusy() *Error {
	return Errorf(Unavailable, fleetBusy).WithHint("ask again shortly; other commands and dashboards, on any signer or replica, share the allowance")
}

// IsFleetBusy recognises FleetBusy on either side of the socket.
func IsFleetBusy(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Message == fleetBusy
}

// FleetQuery says what counts as confirmed, and which machines to list.
type FleetQuery struct {
	// Since leaves out older reports. If it is zero, it is the stamp of the last poll that machines have had time to answer.
	Since time.Time `json:"since,omitzero"`
	// A machine is confirmed at Height or above, with its lock off if LockOff is set.
	Height  uint64 `json:"height"`
	LockOff bool   `json:"lock_off,omitempty"`
	// Denials also asks for the open denials of this node, and leaves out the machines that those block.
	Denials bool   `json:"denials,omitempty"`
	Depot   string `json:"depot,omitempty"`
	// Members counts the suspended machines too, since one that has not heard of its suspension goes on talking.
	// It leaves out only those that are being revoked, and the identities in Except.
	Members bool              `json:"members,omitempty"`
	Except  []trust.PublicKey `json:"except,omitempty"`
	// StaleIsExpected leaves that condition out. Every machine has it while no quorum signs.
	StaleIsExpected bool `json:"stale_is_expected,omitempty"`
	// Limit is the most machines to list, and the most urgent stay. Unless All is set, they are those
	// that are not confirmed, have something to report or run an old release.
	Limit int  `json:"limit,omitempty"`
	All   bool `json:"all,omitempty"`
	// Only, unless it is empty, holds the identities of the machines that may be listed. All are counted.
	Only []trust.PublicKey `json:"only,omitempty"`
}

// Fleet is who belongs, which this node has verified, and how each machine is,
// which is that machine's own signed word.
type Fleet struct {
	// Busy says that the silent machines may only have been polled too often.
	Busy bool `json:"busy,omitempty"`
	// Polled says that a poll has gone out since the query's stamp, and that its answers can come back.
	Polled bool `json:"polled"`
	// Since is when the oldest of the answers was asked for.
	Since time.Time `json:"answers_since,omitzero"`

	Height uint64 `json:"verified_height"`
	// Required is the height that a confirmed machine has reached. The head may have moved on during the poll.
	Required uint64 `json:"confirmed_height"`
	Tally
	// Suspended counts the machines that are, and no other figure has them. Returning are those that were suspended as idle, and have answered.
	Suspended int             `json:"suspended,omitempty"`
	Returning []MachineReport `json:"asking_to_come_back,omitempty"`
	// Conditions counts the machines that report each.
	Conditions map[string]int `json:"reported_conditions"`
	// Releases counts the machines that run each, of those that answered.
	Releases map[string]int  `json:"reported_releases"`
	Depots   []DepotTally    `json:"depots"`
	Listed   []MachineReport `json:"listed"`
	// Unlisted counts the machines left out by the limit.
	Unlisted int `json:"unlisted"`
	// Unsealed lists the revocations that the log does not have: the server's own, and those that machines have named.
	Unsealed []UnsealedRevocation `json:"unsealed_revocations,omitempty"`
	// UnnamedHolders counts the machines with a DenialAlarm that have not named all the revocations that they hold.
	UnnamedHolders int `json:"unnamed_holders,omitempty"`
	// RulesReportOnly says that the access rules block nothing. Trial is then the answer of TrialRoute, if that was asked.
	RulesReportOnly bool   `json:"rules_report_only,omitempty"`
	Trial           *Trial `json:"trial,omitempty"`
}

// DenialAlarm is the condition of a machine whose denials need a person.
const DenialAlarm = "denial alarm"

// Tally counts machines by their answers.
type Tally struct {
	Machines  int `json:"machines"`
	Confirmed int `json:"confirmed"`
	Behind    int `json:"behind"`
	Silent    int `json:"silent"`
	Unreached int `json:"unreached"`
	ShutOut   int `json:"shut_out"`
	Unasked   int `json:"unasked"`
	// Troubled machines report a condition, whether confirmed or behind.
	Troubled int `json:"troubled"`
	// Mobile machines last said that they are away from their depots. MobileUnanswered counts those of them that gave no report.
	Mobile           int `json:"mobile"`
	MobileUnanswered int `json:"mobile_unanswered"`
}

// Enforcing counts the machines that have all that the query asks for.
func (t Tally) Enforcing() int { return t.Confirmed + t.ShutOut }

// Unanswered counts the machines that were polled and gave no report.
func (t Tally) Unanswered() int { return t.Silent + t.Unreached }

// DepotTally is the Tally of one depot.
type DepotTally struct {
	Depot string `json:"depot"`
	Tally
	// ShortOfRelays is set if one of its roots reports that condition.
	ShortOfRelays bool `json:"short_of_relays,omitempty"`
}

// The answers of a machine.
const (
	Confirmed = "confirmed"
	Behind    = "behind"
	// Silent is a machine that gave no answer, although a direct call reached its address.
	Silent = "silent"
	// Unreached is a machine that gave no answer, and that no direct call has reached. Nothing shows whether it runs.
	Unreached = "unreached"
	// ShutOut is a machine that would be confirmed, but that the others refuse.
	ShutOut = "shut-out"
	// Unasked is a machine of which nothing is known, since no poll can have reached it.
	Unasked = "unasked"
)

// What a direct call to a machine that gave no report has found.
const (
	// CallAnswered means that the machine proved its key: its agent runs, and has not reported.
	CallAnswered = "answered"
	// CallRefused means that the call was refused: by the machine's host, a firewall, or another host with that address.
	CallRefused = "refused"
	// CallUnanswered means that the machine did not answer at its address: it is off, hung, or behind NAT or a firewall.
	CallUnanswered = "unanswered"
)

// MachineReport is one machine's answer.
type MachineReport struct {
	Name     string          `json:"name"`
	Depot    string          `json:"depot"`
	Identity trust.PublicKey `json:"identity"`
	Answer   string          `json:"answer"`
	// Refused is StateCutOff, StateBlocked or StateReinstated, if that is this node's own verdict.
	Refused    string   `json:"refused,omitempty"`
	Height     uint64   `json:"reported_height,omitempty"`
	Conditions []string `json:"reported_conditions,omitempty"`
	Release    string   `json:"reported_release,omitempty"`
	// Call is empty if the machine has reported, or no direct call to it has ended since the poll.
	Call string `json:"direct_call,omitempty"`
	// Mobile is set if the machine last said that it is away from its depot.
	Mobile bool `json:"mobile,omitempty"`
}

// ByUrgency orders first the machines that have not answered, then those that are behind, and last those of which nothing can be known yet.
func ByUrgency(a, b MachineReport) int {
	order := []string{Silent, Unreached, Behind, ShutOut, Confirmed, Unasked}
	return cmp.Compare(slices.Index(order, a.Answer), slices.Index(order, b.Answer))
}

// Reported reports whether the machine has answered the poll.
func (m *MachineReport) Reported() bool {
	return m.Answer != Silent && m.Answer != Unreached && m.Answer != Unasked
}

// Reached reports whether a direct call got as far as the machine's address.
func (m *MachineReport) Reached() bool { return m.Call == CallAnswered || m.Call == CallRefused }
