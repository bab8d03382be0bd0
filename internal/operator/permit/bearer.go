package permit

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"

	"meshlock/internal/core/trust"
)

const bearerPrefix = "meshlock-permit-1-"

// Bearer returns the secret by which a permit's holder calls the HTTP API.
func Bearer(key trust.PrivateKey) string {
	seed := key.Seed()
	return bearerPrefix + base64.RawURLEncoding.EncodeToString(seed[:])
}

// ParseBearer reads what Bearer returns. Its error never quotes the text.
func ParseBearer(text string) (trust.PrivateKey, error) {
	encoded, prefixed := strings.CutPrefix(strings.TrimSpace(text), bearerPrefix)
	seed, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !prefixed || err != nil || len(seed) != 32 {
		return trust.PrivateKey{}, errors.New("not the secret of a permit")
	}
	return trust.NewKey([32]byte(seed)), nil
}

// TokenSeed returns the seed of the token that a permit fetches with an idempotency key. So a retry gets the same token from any signer.
func TokenSeed(secret trust.PrivateKey, idempotency string) trust.Hash {
	seed := secret.Seed()
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte("meshlock/1 fetched token\x00" + idempotency))
	return trust.Hash(mac.Sum(nil))
}
