package node

// setUpBackup registers the routes, call methods and tasks of this file.
func (n *node) setUpBackup() error { return nil }
