package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// VisitKeys visits the client keys that payload watches or accesses, possibly with duplicates. key is valid
// only during the call of visit. It visits nothing if payload is malformed.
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
	x := executorPool.Get().(*executor)
	defer x.returnToPool()
	if x.program = &x.decoded; x.program.decodeParts(payload, false) != nil {
		return
	}
	if x.program.hasOnlyTableKeys() {
		for index := range x.program.table.keys {
			visit(x.program.table.getStorageKey(index))
		}
	} else {
		for key := range x.program.iterateKeys() {
			visit(x.buildRecordKey(key, order.HashKey(key)))
		}
	}
	x.visitTokenReads(visit)
}

// VisitReturnedRows is like VisitStorageKeys, but visits only the records whose values the reply contains.
func VisitReturnedRows(payload []byte, visit func(storageKey []byte)) {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err == nil {
		x.program.visitReturnedKeys(func(key []byte) { visit(x.buildRecordKey(key, order.HashKey(key))) })
	}
}

// IsStaleGet reports whether a compiled payload is one STALEGET, which reads only the records of its keys. It decodes no key.
func IsStaleGet(payload []byte) bool {
	var p program
	var header uint8
	decoder := codec.NewDecoder(payload)
	p.detectKeyTable(payload)
	p.serializeHeader(decoder)
	codec.Unsigned(decoder, &header)
	return !p.isTransaction && decodeOpcode(header) == registry.OpcodeStaleGet
}
