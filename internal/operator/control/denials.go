package control

// SharedRoute says whether another node is known to hold the denials that a signer has made.
var SharedRoute = Route[None, bool]{Path: "/v1/denials/shared"}
