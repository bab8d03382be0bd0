package trust

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Single and batch verification accept the same signatures under ZIP-215.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// batches only recycles memory: each is emptied before it is used.
var batches = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

const (
	maxCachedKeys = 4 * MaxActiveSigners
	// Fewer than minBatch are quicker one by one.
	minBatch, maxBatch = 4, 4096
)

// A Verifier checks signatures for one node. It remembers precomputed tables
// for signers' keys, and never a verdict. The zero value is ready. It is not
// safe for concurrent use.
type Verifier struct {
	tables map[PublicKey]*ed25519.ExpandedPublicKey
	// credulous is set only by Rehearse.
	credulous bool
}

// Verify checks one signature. It keeps no table, so several calls may run at once.
func (v *Verifier) Verify(key PublicKey, s Statement, signature Signature) bool {
	return v.all([]signed{{key: key, statement: s, signature: signature}})
}

// signed is a signature that is still to be checked.
type signed struct {
	key       PublicKey
	statement Statement
	signature Signature
	// recurring marks a signer's key, whose table is worth keeping.
	recurring bool
}

func bySigner(key PublicKey, s Statement, signature Signature) signed {
	return signed{key, s, signature, true}
}

func (v *Verifier) table(s *signed) *ed25519.ExpandedPublicKey {
	if table := v.tables[s.key]; table != nil || !s.recurring {
		return table
	}
	table, err := ed25519.NewExpandedPublicKey(s.key[:])
	if err != nil {
		return nil
	}
	if v.tables == nil || len(v.tables) >= maxCachedKeys {
		v.tables = map[PublicKey]*ed25519.ExpandedPublicKey{}
	}
	v.tables[s.key] = table
	return table
}

// check verifies signatures, unless collecting them has failed.
func (v *Verifier) check(signatures []signed, err error) error {
	if err == nil && !v.all(signatures) {
		return ErrBadSignature
	}
	return err
}

// all reports whether every signature is good.
func (v *Verifier) all(signatures []signed) bool {
	if v.credulous {
		return true
	}
	for batch := range slices.Chunk(signatures, maxBatch) {
		if len(batch) >= minBatch && !v.batch(batch) {
			return false
		} else if len(batch) < minBatch && slices.ContainsFunc(batch, func(s signed) bool { return !v.one(&s) }) {
			return false
		}
	}
	return true
}

func (v *Verifier) one(s *signed) bool {
	if table := v.table(s); table != nil {
		return ed25519.VerifyExpandedWithOptions(table, s.statement, s.signature[:], zip215)
	}
	return ed25519.VerifyWithOptions(s.key[:], s.statement, s.signature[:], zip215)
}

// batch seeds the batch's coefficients with a hash of all that it checks, so
// they are fixed only after the signatures are, and no randomness is needed.
func (v *Verifier) batch(signatures []signed) bool {
	batch := batches.Get().(*ed25519.BatchVerifier).Reset()
	defer batches.Put(batch)
	if len(signatures) > MaxActiveSigners {
		batch.ForceNoPublicKeyExpansion() // the library's large-batch method uses no tables
	}
	transcript := sha256.New()
	for i := range signatures {
		s := &signatures[i]
		if table := v.table(s); table != nil {
			batch.AddExpandedWithOptions(table, s.statement, s.signature[:], zip215)
		} else {
			batch.AddWithOptions(s.key[:], s.statement, s.signature[:], zip215)
		}
		digest := sha256.Sum256(s.statement)
		transcript.Write(s.key[:])
		transcript.Write(s.signature[:])
		transcript.Write(digest[:])
	}
	return batch.VerifyBatchOnly(rand.NewChaCha8([32]byte(transcript.Sum(nil))))
}
