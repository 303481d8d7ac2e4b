package node

// setUpMembership registers the routes, call methods and tasks of this file.
func (n *node) setUpMembership() error { return nil }
