// Package admit is the part of a signer that lets machines in. A Book issues, lists and withdraws tokens and
// permits, and a Desk turns join requests into admissions.
//
// The log is the only record. A token or a permit exists once its record is sealed, and its secret is handed out only
// then. Lists, labels and daily limits are derived from the ledger, so every signer gives the same answers, and an old
// or empty disk loses nothing. Voters judge each admission by the same records, so an issuer that is behind, or an
// admission that waited through an outage, cannot get a machine in on a token that has ended.
//
// A token ends in these ways only: it expires, its uses are spent, its issuer is removed as stolen, the log is recovered, or an
// update names its key, its label or its depot. A closure of a label or a depot carries the height up to which it
// applies, so it ends no later token however late or often it is sealed. The heal of a fork ends tokens too.
//
// Once a network has no old agents, every signer serves every token and permit, also those of a signer that has retired.
// The issuers then back the machine (trust.Backers). Only a signer that has accepted a permit revokes or suspends for it.
//
// The package holds no private key. It asks a Signer for the two signatures that it needs, and to submit its updates.
// Like the signer, it is a reactor: every method must be called from the Env's callbacks, and calls done once.
package admit

import (
	"cmp"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
)

// Config is what a Book and its Desk share with the signer.
type Config struct {
	Env      node.Env
	Ledger   *ledger.Live
	Verifier *trust.Verifier
	Signer   Signer
}

// Signer is all that this package may ask of the signer.
type Signer interface {
	Keys
	Outbox
	Standing
	Clock
}

// Keys signs the two things that admitting needs.
type Keys interface {
	// Vouch signs for a machine that is to be admitted.
	Vouch(a *trust.Admission) trust.Signature
	// Grant makes the token whose key has a seed.
	Grant(terms trust.Grant, seed [32]byte) *trust.Token
	// TokenSeed is random, unless it is given an origin. The same origin gives the same seed until the log is recovered.
	TokenSeed(origin []byte) [32]byte
}

// Outbox numbers, signs and submits updates until the ledger holds them.
type Outbox interface {
	// Submit calls done with the receipt. An update that is already waiting is not added again.
	Submit(u trust.Update, done func(ledger.Receipt, error))
	// Revoke revokes a machine on a ticket, and calls done once that is sealed.
	Revoke(machine trust.Target, reason string, done func(error))
	// Unsealed returns the updates of the sequence of vouches that the ledger does not hold yet.
	Unsealed() []*trust.Update
}

// Standing says what the signer may do now.
type Standing interface {
	// ID returns the signer's number, or why it has none.
	ID() (trust.SignerID, error)
	// Ready reports whether the signer has caught up, and Recovering whether admissions must wait for a recovery.
	Ready() bool
	Recovering() bool
	// RequireRecords fails until the network has switched to the rules that have records.
	RequireRecords() error
	// MayVouch and MayIssue say why the signer vouches for nobody, or why a new token would not work.
	MayVouch() error
	MayIssue() error
	// Suspects reports whether a removal that is yet to be sealed takes a signer for stolen.
	Suspects(id trust.SignerID) bool
	// Denies says why a denial blocks a machine, if one does.
	Denies(k *trust.Credential) error
	// ConfirmHead calls done once the ledger holds every block that was sealed before the call.
	ConfirmHead(patience time.Duration, done func(error))
	// Fatal ends the signer if err is a failure of its storage, and returns err.
	Fatal(err error) error
}

// Clock tells the time that the signers agree on.
type Clock interface {
	// AwaitTime calls done once the other methods rest on what a quorum has said since the call.
	AwaitTime(patience time.Duration, done func(error))
	// JudgingTime is the time by which things are dated and expire. With an error it is only this signer's guess.
	JudgingTime() (time.Time, error)
}

func (c *Config) now() time.Time {
	now, _ := c.Signer.JudgingTime()
	return now
}

func (c *Config) head() *trust.State { return c.Ledger.State() }

func (c *Config) registry() *trust.Registry { return &c.Ledger.Directory().Registry }

// submitAll calls done with the receipt of the last update once all are sealed, or with the first failure.
// The log's refusal of a record is a failure.
func (c *Config) submitAll(updates []trust.Update, done func(ledger.Receipt, error)) {
	left := len(updates)
	for _, u := range updates {
		c.Signer.Submit(u, func(receipt ledger.Receipt, err error) {
			for _, outcome := range receipt.Outcomes {
				err = cmp.Or(err, outcome.Refusal.Err())
			}
			left--
			if err != nil && left > 0 {
				left = 0
			}
			if left == 0 {
				done(receipt, err)
			}
		})
	}
}
