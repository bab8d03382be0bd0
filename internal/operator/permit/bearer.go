package permit

import (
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
