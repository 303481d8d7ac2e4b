package command

import "github.com/vurelia/onetrip/internal/order"

// VisitKeys visits the client keys that payload watches or accesses, duplicates included. key aliases
// payload. It visits nothing if payload is malformed.
func VisitKeys(payload []byte, visit func(key []byte)) {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil {
		return
	}
	for key := range x.program.iterateKeys() {
		visit(key)
	}
}

// VisitStorageKeys visits the storage keys that Execute or Read will Get for payload, except
// refund counters. storageKey is valid only during the call of visit.
func VisitStorageKeys(payload []byte, visit func(storageKey []byte)) {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil {
		return
	}
	for key := range x.program.iterateKeys() {
		visit(x.buildRecordKey(key, order.HashKey(key)))
	}
	x.program.visitTokenRows(visit)
}

// VisitReturnedRows is like VisitStorageKeys, but visits only the records whose values the reply contains.
func VisitReturnedRows(payload []byte, visit func(storageKey []byte)) {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err == nil {
		x.program.visitReturnedKeys(func(key []byte) { visit(x.buildRecordKey(key, order.HashKey(key))) })
	}
}
