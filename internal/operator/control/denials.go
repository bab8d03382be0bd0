package control

// SharedRoute says whether another node is known to hold the denials that a signer has made.
var SharedRoute = Route[None, bool]{Path: "/v1/denials/shared"}

// ExportRoute is ReviewRoute, and adds to the text the proof of its machines' names.
var ExportRoute = Route[string, Review]{Path: "/v1/proposals/export"}
