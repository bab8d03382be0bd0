package trust

import "fmt"

// A Refusal is a comparable reason why something was not accepted. Its number
// is part of the block format. Zero means none.
type Refusal uint8

// The reasons. New ones go at the end.
const (
	ErrBadSignature Refusal = iota + 1
	ErrMalformed
	ErrUnknownRule
	ErrNotSigner
	ErrNumberUsed
	ErrNumberEarly
	ErrWrongPredecessor
	ErrBadName
	ErrBadAddress
	ErrNameTaken
	ErrNodeKeyTaken
	ErrIdentityUsed
	ErrRosterFull
	ErrSlotUnavailable
	ErrNoSuchMachine
	ErrNotCurrent
	ErrWrongGeneration
	ErrBudgetSpent
	ErrTooFewApprovals
	ErrVouchStillGood
	ErrVouchCutOff
	ErrWrongEpoch
	ErrBadAuthority
	ErrUnknownCutOff
	ErrVouchedAfterCutOff
	ErrTokenUsedUp
	ErrTokenWithdrawn
	ErrTokenExpired
	ErrTokenDepot
	ErrTokenForged
	ErrNoQuorum
	ErrBrokenChain
	ErrWrongState
	ErrWrongNetwork
	ErrBlockFull
	ErrDenied
	ErrSignerSuspended
	ErrWrongSecret
	ErrNotAFork
	ErrCredentialKnown
	ErrCredentialUnknown
	ErrEndsDenial
	ErrBadSettings
	ErrTokenUnrecorded
	ErrRecorded
	ErrDiscarded
	ErrDenialEnded
	ErrRelay
	ErrTicketSpent
	ErrTicketUnknown
	ErrOldAgents
	ErrOldForm
	ErrNothingToDo
	ErrSuspended
	ErrSuspendedAgain
	ErrAddressTaken
	ErrAwaitsKey
	ErrUnknownTag
	ErrTagNotGranted
	ErrNameHadTags
	ErrTokenNeedsDepot
	ErrAmendedSince
	ErrHoardFull
	ErrTokenName
	ErrPermitSpent
)

var reasons = [...]string{
	ErrBadSignature:       "a signature does not verify",
	ErrMalformed:          "malformed or over a limit",
	ErrUnknownRule:        "uses a rule that this version does not know",
	ErrNotSigner:          "the key is not a current signer",
	ErrNumberUsed:         "the signer has already used that sequence number",
	ErrNumberEarly:        "an earlier update of that signer is still missing",
	ErrWrongPredecessor:   "does not follow the signer's previous update",
	ErrBadName:            "a name must be 1 to 63 bytes of UTF-8, with no control characters and no space at either end",
	ErrBadAddress:         "the address must be a unicast IP address and a port",
	ErrNameTaken:          "another machine has that name",
	ErrNodeKeyTaken:       "that node key is already in use",
	ErrIdentityUsed:       "that identity has been admitted before",
	ErrRosterFull:         "every mesh address is in use",
	ErrSlotUnavailable:    "the slot is occupied or resting",
	ErrNoSuchMachine:      "the machine is not in the roster: it was revoked, left or was never admitted",
	ErrNotCurrent:         "the credential is not the current one for its slot",
	ErrWrongGeneration:    "the rotation does not name the next generation",
	ErrBudgetSpent:        "the signer's budget for revoking alone is spent",
	ErrTooFewApprovals:    "too few signers approved",
	ErrVouchStillGood:     "the machine's vouch still passes the gate",
	ErrVouchCutOff:        "the machine was vouched for by a removed signer after its cut-off",
	ErrWrongEpoch:         "made for another epoch of the authority",
	ErrBadAuthority:       "invalid authority",
	ErrUnknownCutOff:      "the cut-off is not a sealed head of this log",
	ErrVouchedAfterCutOff: "the retiring signer vouched for a machine after the cut-off",
	ErrTokenUsedUp:        "the token is used up",
	ErrTokenWithdrawn:     "the token was withdrawn",
	ErrTokenExpired:       "the token has expired",
	ErrTokenDepot:         "the token is for another depot",
	ErrTokenForged:        "the token was not issued by a signer of this network",
	ErrNoQuorum:           "the votes are not a quorum of the signers",
	ErrBrokenChain:        "the block does not follow the head",
	ErrWrongState:         "the state does not match the sealed header",
	ErrWrongNetwork:       "belongs to another network",
	ErrBlockFull:          "the block has no room",
	ErrDenied:             "the machine is revoked by a denial",
	ErrSignerSuspended:    "approvers have removed or released the signer",
	ErrWrongSecret:        "not a current disablement secret",
	ErrNotAFork:           "the two heads do not conflict",
	ErrCredentialKnown:    "the log already has the credential of that slot",
	ErrCredentialUnknown:  "the log has lacked this machine's credential since a recovery; an agent from 0.6.0 on gives it",
	ErrEndsDenial:         "the change would end a denial that machines enforce",
	ErrBadSettings:        "invalid settings",
	ErrTokenUnrecorded:    "the log has no record of the token",
	ErrRecorded:           "the log already has that record",
	ErrDiscarded:          "an approval that the change needs was taken back",
	ErrDenialEnded:        "the denial has ended: its signer has spent its budget since, or approvers have released it",
	ErrRelay:              "revoking a relay takes approvals",
	ErrTicketSpent:        "the signer's ticket has been spent or burnt",
	ErrTicketUnknown:      "the signer has not been given that ticket",
	ErrOldAgents:          "agents of 0.9.1 would not enforce that; end their support with `policy set --end-old-agents`",
	ErrOldForm:            "in a form that this version of the rules no longer takes",
	ErrNothingToDo:        "that has been done already",
	ErrSuspended:          "the machine is suspended",
	ErrSuspendedAgain:     "the machine has been suspended again since",
	ErrAddressTaken:       "the machine's mesh address is taken or reserved",
	ErrAwaitsKey:          "the machine has been reinstated, and has yet to make a new key",
	ErrUnknownTag:         "the network has no such tag",
	ErrTagNotGranted:      "the signer may not grant the tag",
	ErrNameHadTags:        "a machine with other tags has had that name; join under another, and have a signer rename the machine",
	ErrTokenNeedsDepot:    "the token must name its depot, since access rules can depend on the depot of its machines",
	ErrAmendedSince:       "the machine has been retagged, renamed or moved since",
	ErrHoardFull:          "the signer has made servers keep as many keys as one signer may; `meshlock signer refill` lets it go on",
	ErrTokenName:          "the token replaces a machine, and admits only one of that name",
	ErrPermitSpent:        "that would be more than the permit allows in a day",
}

func (r Refusal) Error() string {
	if r == 0 || int(r) >= len(reasons) {
		return fmt.Sprintf("refusal %d", uint8(r))
	}
	return reasons[r]
}

// Err returns r as an error, or nil for zero.
func (r Refusal) Err() error {
	if r == 0 {
		return nil
	}
	return r
}

// with adds detail to a refusal.
func (r Refusal) with(format string, args ...any) error {
	return fmt.Errorf("%w: %s", r, fmt.Sprintf(format, args...))
}
