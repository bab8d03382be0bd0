package main

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Machines watch logPrefix. A value is one revocation, or a batch of routine updates end to end.
//
// An update is a body and one signature. No hash chain joins the updates and no quorum seals them, so
// they can be written in any order, and a machine checks less than one of meshlock's or of TKA's does.
const (
	logPrefix, logEnd = "log/", "log0"
	revocationPrefix  = logPrefix + "revocation/"
	routinePrefix     = logPrefix + "routine/"

	// Every update is as large as meshlock's denial.
	updateBytes = 150
	bodyBytes   = updateBytes - ed25519.SignatureSize
)

var errForged = errors.New("an update's signature does not verify")

func signerKey(signer int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(signer)}, ed25519.SeedSize))
}

// sign makes an update. Its body has the signer's number, its own, and then random bytes.
func sign(key ed25519.PrivateKey, signer, number int) []byte {
	body := binary.BigEndian.AppendUint32([]byte{byte(signer)}, uint32(number))
	for len(body) < bodyBytes {
		body = append(body, byte(rand.Int()))
	}
	return append(body, ed25519.Sign(key, body)...)
}

func numberOf(update []byte) int { return int(binary.BigEndian.Uint32(update[1:])) }

func isRevocation(key []byte) bool { return strings.HasPrefix(string(key), revocationPrefix) }

// A verifier is one machine's tables of the signers' keys. It uses the library and the rules that meshlock does.
type verifier []*ed25519.ExpandedPublicKey

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func newVerifier(keys []ed25519.PublicKey) (v verifier, err error) {
	v = make(verifier, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		v[i], err = ed25519.NewExpandedPublicKey(keys[i])
	}
	return v, err
}

// verify checks every update in a value.
func (v verifier) verify(value []byte) error {
	if len(value) == 0 || len(value)%updateBytes != 0 {
		return errForged
	}
	var batch ed25519.BatchVerifier
	for update := range slices.Chunk(value, updateBytes) {
		if int(update[0]) >= len(v) {
			return errForged
		}
		key, body, signature := v[update[0]], update[:bodyBytes], update[bodyBytes:]
		if len(value) > updateBytes {
			batch.AddExpandedWithOptions(key, body, signature, zip215)
		} else if !ed25519.VerifyExpandedWithOptions(key, body, signature, zip215) {
			return errForged
		}
	}
	if len(value) > updateBytes && !batch.VerifyBatchOnly(nil) {
		return errForged
	}
	return nil
}
