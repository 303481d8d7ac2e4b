package order

// PieceResult is the result of running one partition's piece of a transaction on the inputs that are known.
type PieceResult struct {
	// Input is what the other participants need from this one. It is not empty, and each earlier Input is a prefix of it.
	Input []byte
	// IsFinished is false while further input is needed. No row has changed then.
	IsFinished bool
	// HasEffect is equal at all participants. It is false if one of them lacks a key, which its Undeclared then has.
	HasEffect bool
	// Reply is nil for a piece with verdicts that lacks a partner's result. Its transaction's assembler has it.
	Reply      []byte
	Undeclared []KeyHash
	// NeedsRows explains a result without an effect: verdicts cannot decide the attempt, so the next one must exchange rows (rule V8).
	NeedsRows bool
	// NeedsResults means that the piece has stored its writes, but its Reply and its token wait for the partners' results (rule V7).
	NeedsResults bool
}

// GetNext returns the lowest position after p.
func (p Position) GetNext() Position {
	if p.Timestamp == MaxTimestamp {
		return Position{Epoch: p.Epoch + 1}
	}
	return Position{Epoch: p.Epoch, Timestamp: p.Timestamp + 1}
}
