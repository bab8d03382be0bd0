package control

import "meshlock/internal/core/trust"

// ReachRoute has a server call some replicas, by its own proxy settings. The reply says for each why that failed, or "".
var ReachRoute = Route[[]trust.Coordinator, []string]{Path: "/v1/reach"}
