package order

// PieceResult is the result of running one partition's piece of a transaction on the inputs that are known.
type PieceResult struct {
	// Input is what the other participants need from this one. It is not empty, and each earlier Input is a prefix of it.
	Input []byte
	// IsFinished is false while further input is needed. No row has changed then.
	IsFinished bool
	// HasEffect is equal at all participants. It is false if one of them lacks a key, which its Undeclared then has.
	HasEffect  bool
	Reply      []byte
	Undeclared []KeyHash
}

// GetNext returns the lowest position after p.
func (p Position) GetNext() Position {
	if p.Timestamp == MaxTimestamp {
		return Position{Epoch: p.Epoch + 1}
	}
	return Position{Epoch: p.Epoch, Timestamp: p.Timestamp + 1}
}
