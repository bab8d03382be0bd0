package daemon

import (
	"encoding/json"
	"os"

	"meshlock/internal/edge/home"
	"meshlock/internal/role/signer"
)

// A farewell is a file beside one of the VolatileDirs, with this suffix.
const farewellSuffix = ".farewell"

// leaveFarewell may fail without harm: the next start then waits for the other signers.
func leaveFarewell(dir home.Dir, farewell signer.Farewell) {
	contents, err := json.Marshal(farewell)
	if err != nil || farewell.Awake.IsZero() {
		return
	}
	_ = os.Mkdir(metDir, 0o755) // as WireGuard makes it
	for _, place := range VolatileDirs(dir) {
		if os.WriteFile(place+farewellSuffix, contents, 0o600) == nil {
			return
		}
	}
}

// takeFarewell returns only a farewell that it has removed, since the signer may go on to vote and then be killed.
func takeFarewell(dir home.Dir) (farewell signer.Farewell) {
	for _, place := range VolatileDirs(dir) {
		path := place + farewellSuffix
		contents, _ := os.ReadFile(path) // it is usually absent
		if os.Remove(path) == nil {
			_ = json.Unmarshal(contents, &farewell) // a damaged one matches no store
		}
	}
	return farewell
}
