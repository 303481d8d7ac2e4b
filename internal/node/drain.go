package node

// setUpDrain registers the routes, call methods and tasks of this file.
func (n *node) setUpDrain() error { return nil }
