package command

// VisitKeys visits the client keys that payload watches or accesses, duplicates included. key aliases
// payload. It visits nothing if payload is malformed.
func VisitKeys(payload []byte, visit func(key []byte)) {
	x, err := acquireExecutor(nil, 0, payload)
	defer x.release()
	if err != nil {
		return
	}
	for key := range x.program.iterateKeys() {
		visit(key)
	}
}
