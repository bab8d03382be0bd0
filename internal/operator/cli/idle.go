package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

// This file has the commands' part in finding and clearing out dead machines.

// A span is a flag for a duration that may be 0.
type span struct{ duration }

func (s *span) Set(text string) error {
	if text == "0" || text == "never" {
		s.duration = 0
		return nil
	}
	return s.duration.Set(text)
}

func (s *span) String() string {
	if s.duration == 0 {
		return "0"
	}
	return s.duration.String()
}

func (s *span) value() time.Duration { return time.Duration(s.duration) }

// editExpiry adds --expire-after to an edit, if it was given.
func (a *app) editExpiry(cmd *cobra.Command, edit *control.Edit, after time.Duration) {
	const shortHoliday = 14 * 24 * time.Hour
	edit.ExpireAfter = ifGiven(cmd, "expire-after", &after)
	if after >= proposal.MinIdle && after < shortHoliday {
		a.note("Warning: a machine that is switched off for %v will be revoked for good.", &span{duration(after)})
	}
}

func (a *app) revokeIdle(depot string, idle time.Duration, order service.Order) (control.Revocation, error) {
	done, err := a.service(a.signer()).RevokeIdle(a.ctx, depot, idle, order)
	if err == nil && len(done.Machines) == 0 {
		a.note("No machine has been idle for that long, while this signer has watched.")
	}
	return done, err
}

func describeSeen(s *control.Seen) string {
	idle := s.Idle().String()
	if days := s.Idle() / (24 * time.Hour); days >= 2 {
		idle = fmt.Sprintf("%dd", days)
	}
	if s.Last.IsZero() {
		return fmt.Sprintf("unknown (idle %s)", idle)
	}
	return fmt.Sprintf("%s (idle %s)", s.Last.Format(time.RFC3339), idle)
}

// seenCells are the cells that `list --idle` adds to a machine in a CSV file.
func seenCells(s *control.Seen) []string {
	switch {
	case s == nil:
		return nil
	case s.Last.IsZero():
		return []string{"", strconv.FormatUint(s.IdleSeconds, 10)}
	}
	return []string{s.Last.Format(time.RFC3339), strconv.FormatUint(s.IdleSeconds, 10)}
}
