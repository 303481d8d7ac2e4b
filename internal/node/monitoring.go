package node

// setUpMonitoring registers the routes, call methods and tasks of this file.
func (n *node) setUpMonitoring() error { return nil }
