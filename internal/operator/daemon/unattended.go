package daemon

import (
	"errors"
	"os"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent"
)

// enrolUnattended prepares the join of a machine that nobody logs in to: a container that was given a token, or a copy of an image.
// The token serves only the process's first start, so a machine that is revoked does not join again by itself.
func (d *agentDaemon) enrolUnattended(data disk.Disk) error {
	if d.Enrolment != nil {
		if err := agent.Enrol(data, *d.Enrolment); err != nil && !errors.Is(err, agent.ErrJoined) {
			return err
		}
		d.Enrolment = nil
	}
	hostname, _ := os.Hostname() // an empty name is refused, if it is needed
	return agent.NameAfterHost(data, norm.NFC.String(hostname))
}
