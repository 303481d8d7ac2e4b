package node

// setUpSecurity registers the routes, call methods and tasks of this file.
func (n *node) setUpSecurity() error { return nil }
