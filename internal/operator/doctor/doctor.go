// Package doctor examines one node: its files and disk, its process, its clock,
// its way to the replicas, and the margin of the quorum. Each finding that is
// not fine says what to do next. It changes nothing.
package doctor

import (
	"context"
	"fmt"
	"time"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

// Level is how bad a finding is.
type Level string

// The levels.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Failure Level = "failure"
)

// Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	Detail string `json:"detail"`
	Next   string `json:"next,omitempty"`
}

type exam struct {
	dir      home.Dir
	config   home.Config
	findings []Finding
	// authority is nil unless the process has told it.
	authority *control.Authority
	// override is likewise the replicas that it uses in place of the authority's.
	override []control.Replica
}

func (e *exam) ok(check, format string, args ...any) { e.found(OK, check, "", format, args...) }

func (e *exam) found(level Level, check, next, format string, args ...any) {
	e.findings = append(e.findings, Finding{check, level, fmt.Sprintf(format, args...), next})
}

// Examine checks the node in a directory, whether or not it is running. The disk, the process, the
// replicas and the relays each get a share of the time, so that one which hangs is not blamed on the next.
func Examine(ctx context.Context, dir home.Dir, timeout time.Duration) ([]Finding, error) {
	config, err := dir.Config()
	if err != nil {
		return nil, err
	}
	e := &exam{dir: dir, config: config}
	e.checkPermissions()
	e.checkFiles()
	e.checkKeys()
	for _, check := range []func(context.Context){e.checkDisk, e.checkProcess, e.checkReplicas, e.checkRelays} {
		ctx, cancel := context.WithTimeout(ctx, timeout/4)
		check(ctx)
		cancel()
	}
	return e.findings, nil
}

func (e *exam) checkProcess(ctx context.Context) {
	process := control.Dial(string(e.dir))
	switch status, err := process.Status(ctx); {
	case err == nil:
		e.authority, e.override = status.Authority, status.Coordinators
		e.checkFilesAgainst(&status)
		e.checkStatus(&status)
		if status.Signer != nil && status.Ready {
			e.checkPermits(ctx, process)
		}
	case ctx.Err() != nil:
		e.found(Failure, "process", "read its log, check its host, and restart it", "it runs, but has not answered in time")
	case e.dir.IsHeld():
		e.found(Failure, "process", control.AsError(err).Hint, "%v", err)
	case e.isCold():
		e.found(Warning, "process", "leave a cold signer off, unless it has since been given a vote: `approve --offline` needs no process", "%v", err)
	case e.config.Role == home.Agent && agent.IsImage(disk.Dir(e.dir.Data())):
		e.found(Warning, "process", "leave the agent off on the image, or all copies share one identity; on a copy, it should start at boot", "this disk is ready to clone, and no agent has run on it")
	case e.neverRan():
		e.found(Failure, "process", fmt.Sprintf("start it: meshlock signer run --dir %s; but leave a cold signer off, since `approve --offline` needs no process", e.dir), "%v", err)
	default:
		e.found(Failure, "process", fmt.Sprintf("start it: meshlock %s run --dir %s", e.config.Role, e.dir), "%v", err)
	}
	e.checkWeakKeys(e.authority)
}
