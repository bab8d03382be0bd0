package servers

import (
	"context"
	"encoding/json"

	"meshlock/internal/operator/control"
)

// A relay makes one control call, with its request and its reply in JSON.
type relay func(ctx context.Context, client *control.Client, request []byte) (reply []byte, err error)

// relays are the only calls that the conductor can make on a server, by their paths.
var relays = map[string]relay{
	control.StatusRoute.Path:    relayOf(control.StatusRoute),
	control.TokensRoute.Path:    relayOf(control.TokensRoute),
	control.AdmitRoute.Path:     relayOf(control.AdmitRoute),
	control.RevokeForRoute.Path: relayOf(control.RevokeForRoute),
	control.ProposeRoute.Path:   relayOf(control.ProposeRoute),
	control.ApproveRoute.Path:   relayOf(control.ApproveRoute),
	control.ImportRoute.Path:    relayOf(control.ImportRoute),
	control.SubmitRoute.Path:    relayOf(control.SubmitRoute),
	control.DisableRoute.Path:   relayOf(control.DisableRoute),
	control.MachinesRoute.Path:  relayOf(control.MachinesRoute),
	control.BlocksRoute.Path:    relayOf(control.BlocksRoute),
}

func relayOf[Q, R any](route control.Route[Q, R]) relay {
	return func(ctx context.Context, client *control.Client, encoded []byte) ([]byte, error) {
		var request Q
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		reply, err := route.Call(ctx, client, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	}
}
