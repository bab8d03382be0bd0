package permit

import (
	"fmt"
	"strings"

	"meshlock/internal/core/trust"
)

// Besides its blocks, a permit's file has lines that say where signers are reached.
const portField, urlField = "Port:", "URL:"

// PortLine names the permit port of a further signer.
func PortLine(port trust.Coordinator) string {
	return fmt.Sprintf("%s %s=%s\n", portField, port.Address, port.Key)
}

// APILines names a signer's API, with some text that goes with it.
func APILines(url, text string) string { return fmt.Sprintf("%s %s\n%s", urlField, url, text) }

// values returns the rest of each line that starts with a field's name.
func values(text []byte, field string) (found []string) {
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if value, has := strings.CutPrefix(strings.TrimSpace(line), field); has {
			found = append(found, strings.TrimSpace(value))
		}
	}
	return found
}

func parsePorts(text []byte) (ports []trust.Coordinator, _ error) {
	for _, value := range values(text, portField) {
		address, key, _ := strings.Cut(value, "=")
		port := trust.Coordinator{Address: address}
		if port.Key.UnmarshalText([]byte(key)) != nil {
			return nil, fmt.Errorf("a line that starts with %q must go on with ADDRESS=KEY", portField)
		}
		ports = append(ports, port)
	}
	return ports, nil
}
