package node

// runUntilFailure returns the error of step, or a failure that is reported meanwhile. A store operation
// that fails, as on a full disk, reports its failure and never returns.
func (n *node) runUntilFailure(step func() error) error {
	result := make(chan error, 1)
	go func() { result <- step() }()
	select {
	case err := <-result:
		return err
	case err := <-n.failures:
		return classifyFailure(err)
	}
}
