package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
)

// A Permit is one entry of the file in which releases up to 0.8.0 kept a signer's permits.
type Permit struct {
	Key           trust.PublicKey `json:"key"`
	Label         string          `json:"label"`
	Depot         string          `json:"depot"`
	PerDay        uint32          `json:"per_day"`
	TokenLifetime time.Duration   `json:"token_lifetime_ns"`
	Expires       time.Time       `json:"expires"`
	// Height is where the log stood when it was made. A later recovery ends it.
	Height uint64 `json:"height"`
	// Spent counts against PerDay on Day.
	Day   time.Time `json:"day"`
	Spent uint32    `json:"spent"`
	// Withdrawn marks a permit whose withdrawal the log may still lack.
	Withdrawn bool `json:"withdrawn"`
}

// ReadPermits reads that file, which need not exist.
func ReadPermits(path string) (permits []Permit, err error) {
	data, err := home.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &permits)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return permits, nil
}
