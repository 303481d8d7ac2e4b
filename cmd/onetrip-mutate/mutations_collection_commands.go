package main

// collectionCommandMutations breaks the rules by which a pop loses no member.
var collectionCommandMutations = []mutation{
	{"pops: a disconnected client pops a member", "frontend/server/blocking.go",
		"fiber.HasPeerClosed(c.socket)", "fiber.HasPeerClosed(c.socket) && false",
		"frontend/server.TestDisconnectedWaiterPopsNothing"},
}
