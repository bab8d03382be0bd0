package cli

import (
	"strings"

	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
)

// namesText says how programs can resolve the mesh's names, and what is left to do.
func namesText(s control.NamesStatus) string {
	var ways []string
	if s.Everywhere {
		ways = append(ways, "for every program")
	}
	if s.Registered {
		ways = append(ways, "through systemd-resolved")
	}
	if s.Proxy {
		ways = append(ways, "through the SOCKS5 proxy")
	}
	for _, server := range s.Servers {
		ways = append(ways, "at "+server.String())
	}
	text := "off"
	if len(ways) > 0 {
		text = meshdns.Domain + " " + strings.Join(ways, ", ")
	}
	return strings.TrimSuffix(text+"; "+s.Next, "; ")
}
