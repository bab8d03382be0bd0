// Package expiry is the part of a signer that knows when each machine was last seen, and has dead machines revoked.
//
// Each signer goes only by its own evidence: a machine's signed answer to that signer's nonce, or its rotation in the log.
// Every few hours the signer calls the roll. It polls the fleet through the coordinator, and summons machines by a path
// that the coordinator has no part in (package summons): all of them if expiry is on, and otherwise only the silent ones.
//
// A machine's absence is the time during which summonses have reached its depot and it has given no sign of life. It counts
// only if that very machine answered a summons when it was last seen, since the coordinator could be hiding any other.
// It is counted in the signer's uptime, so no wall clock can hasten it. It stands still while the depot is cut off, and while
// over a quarter of the depot has fallen silent together. A signer forgets it after being off for long, or being restored from an old disk.
// depot.go has the rules that keep a stolen signer's own machines from hiding a cut.
//
// A machine is due once its absence reaches the setting ExpireAfter. A signer then asks the others to approve its
// revocation. Each approves only the machines that are due by its own count, and that ignore one more summons and a direct dial.
// So no budget is spent, and it takes as many signers as any approved change. Each approval has a trust.Lease, which its
// signer ends within seconds if the machine is still in. So a stolen signer cannot keep approvals until the machine is back.
//
// The package holds no signer's key. Like the signer it is a reactor: call its methods only from the Env's callbacks.
package expiry

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/summons"
	"meshlock/internal/protocol/wire"
)

// Config is what the package shares with its signer.
type Config struct {
	Env      node.Env
	Ledger   *ledger.Live
	Verifier *trust.Verifier
	Fleet    Fleet
	Signer   Signer
}

// Fleet is the signer's two ways to ask machines. A feed.Feed has both.
type Fleet interface {
	Poll(question wire.Poll, deliver func([]wire.Report)) bool
	Summon(m *wire.Summons, deliver func(*wire.Here))
}

// Signer is all that this package may ask of the signer.
type Signer interface {
	// ID returns the signer's number, or why it has none.
	ID() (trust.SignerID, error)
	// Current reports whether the signer has caught up, and has a link to a replica.
	Current() bool
	// SignSummons and SignRequest fill in a message's signature, with the sealing key.
	SignSummons(m *wire.Summons)
	SignRequest(m *wire.AskExpiry)
	// Approve signs the approval of an expiry.
	Approve(machines []trust.Target, lease trust.Lease) trust.Signature
	// EndLeases gives up the signer's own unsealed expiries, and logs a record in its control sequence.
	EndLeases(record *trust.Discard) error
	// Mail writes to the signer with a sealing key, or to all if that is zero.
	Mail(to trust.PublicKey, m wire.Message)
	// Revoke submits an expiry that has its approvals, and logs the reason.
	Revoke(expiry trust.Update, reason string, done func(ledger.Receipt, error)) error
}

func (c *Config) head() *trust.State { return c.Ledger.State() }

// limit is the absence after which a machine expires, or 0 if none does.
func (c *Config) limit() time.Duration { return summons.Limit(&c.head().Summary) }
