package node

// setUpSlots registers the routes, call methods and tasks of this file.
func (n *node) setUpSlots() error { return nil }
