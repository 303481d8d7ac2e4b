package order

// Guard is a short proposal for a transaction that will probably fail a check. It either gives the reply of that transaction,
// or has no effect.
type Guard struct {
	// Keys are distinct, in ascending order, and among those of the transaction.
	Keys    []KeyHash
	Payload []byte
	// FailedKey is the key of that check.
	FailedKey KeyHash
}
