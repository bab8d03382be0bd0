package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// eventFlags turn `log` into a stream of events.
var eventFlags = []string{"after", "follow", "kind", "depot", "machine"}

func bindEventFlags(cmd *cobra.Command, q *control.EventQuery) {
	flags := cmd.Flags()
	flags.TextVar(&q.After, "after", control.EndOf(0), "list the events after this `height`, or after the event with this ID")
	flags.BoolVarP(&q.Wait, "follow", "f", false, "go on listing events as they are sealed (from now, unless --after is given)")
	flags.StringSliceVar(&q.Kinds, "kind", nil, "list only events of these `kinds`, such as admit,revoke,note")
	flags.StringArrayVar(&q.Depots, "depot", nil, "list only events in this `depot` (repeatable)")
	flags.StringVar(&q.Machine, "machine", "", "list only events of the `machine` with this key, or of each that has had this name or mesh address")
	for _, flag := range eventFlags {
		cmd.MarkFlagsMutuallyExclusive(flag, "before")
		cmd.MarkFlagsMutuallyExclusive(flag, "limit")
	}
}

func (a *app) streamEvents(cmd *cobra.Command, q control.EventQuery) error {
	if err := cmp.Or(refuseEmpty(cmd, "machine"), checkDepotNames(q.Depots)); err != nil {
		return err
	}
	client := a.ledger()
	if q.Wait && !cmd.Flags().Changed("after") {
		status, err := a.runningStatus(client)
		if err != nil {
			return err
		}
		q.After = control.EndOf(status.Height)
	}
	if err := a.checkFollowed(client, q); err != nil {
		return err
	}
	err := a.service(client).Events(a.ctx, q, a.printEvents)
	if q.Wait && a.ctx.Err() != nil {
		return nil //nolint:nilerr // a signal is how a follower ends
	}
	return err
}

// checkFollowed keeps a mistyped machine from passing for one without events. A follower may wait for a machine to join.
func (a *app) checkFollowed(client *control.Client, q control.EventQuery) error {
	if q.Machine == "" {
		return nil
	}
	chosen, err := a.service(client).Resolve(a.ctx, q.Machine)
	switch _, meaning := chosen.Meaning(q.Machine); {
	case err != nil:
		return err
	case meaning.Ambiguous, meaning.Machine == nil && !q.Wait && !a.hasLostMachines(client):
		return noSuchMachine(meaning)
	case meaning.Machine == nil, meaning.Doubt != "":
		a.note("Note that %s.", cmp.Or(meaning.Problem, meaning.Doubt))
	}
	return nil
}

// hasLostMachines reports whether a machine may have joined in lost blocks, so that only a gap's event tells of it.
func (a *app) hasLostMachines(client *control.Client) bool {
	lost, _ := call(a, client, control.LostAdmissionsRoute, 0)
	return len(lost.Machines)+lost.Forgotten > 0
}

// printEvents gives each event a line. In JSON the lines have no envelope, since a stream has no end to close one.
func (a *app) printEvents(events []control.Event) error {
	a.printed = true
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for i := range events {
		if !a.json {
			text.WriteString(terminal.Escape(eventLine(&events[i])) + "\n")
		} else if err := encoder.Encode(&events[i]); err != nil {
			return err
		}
	}
	_, err := a.out.Write(escapeInvisible(text.Bytes()))
	return err
}

func eventLine(e *control.Event) string {
	id, _ := e.ID.MarshalText() // it never fails
	parts := []string{string(id), e.Time.Format(time.RFC3339), e.Kind, e.Detail}
	if e.Name != "" {
		parts = append(parts, fmt.Sprintf("%s in %s (%s, identity %s)", e.Name, e.Depot, e.MeshIP, short(e.Identity)))
	}
	if len(e.By) > 0 {
		parts = append(parts, "by "+strings.Join(e.By, ", "))
	}
	if e.Note != nil {
		parts = append(parts, e.Note.String())
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "  ")
}
