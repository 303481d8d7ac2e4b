package workload

import "time"

// KeyIndex identifies a key inside its KeySpace.
type KeyIndex uint32

// KeySpace is a family of keys that hold the same type of value.
type KeySpace uint8

// The key spaces. Registers and counters are the ordinary (cold) keys; stock keys are the hot keys.
const (
	SpaceRegister KeySpace = iota
	SpaceCounter
	SpaceStock
)

// Kind is the type of an operation.
type Kind uint8

// The kinds of operation.
const (
	KindGet Kind = iota
	KindSet
	KindSetIfAbsent
	KindSetIfEqual
	KindDelete
	KindDeleteIfEqual
	KindGetCounter
	KindIncrement
	KindGetStock
	KindTakeStock
	KindHold
	KindExtend
	KindConfirm
	KindRelease
	KindGetSeat
	KindGetUnsold
	KindGetAvailable
	KindGetCustomer
	KindGetSeatMap
	KindCount
)

// MaxAmount is the most stock that one operation takes.
const MaxAmount = 4

var kindProperties = [KindCount]struct {
	name    string
	space   KeySpace
	isWrite bool
}{
	KindGet:           {"GET", SpaceRegister, false},
	KindSet:           {"SET", SpaceRegister, true},
	KindSetIfAbsent:   {"SET NX", SpaceRegister, true},
	KindSetIfEqual:    {"SET IFEQ", SpaceRegister, true},
	KindDelete:        {"DEL", SpaceRegister, true},
	KindDeleteIfEqual: {"DELEX IFEQ", SpaceRegister, true},
	KindGetCounter:    {"GET", SpaceCounter, false},
	KindIncrement:     {"INCR", SpaceCounter, true},
	KindGetStock:      {"GET", SpaceStock, false},
	KindTakeStock:     {"INCREX", SpaceStock, true},
	KindHold:          {"hold", SpaceStock, true},
	KindExtend:        {"extend", SpaceStock, true},
	KindConfirm:       {"confirm", SpaceStock, true},
	KindRelease:       {"release", SpaceStock, true},
	KindGetSeat:       {"GET seat", SpaceStock, false},
	KindGetUnsold:     {"GET unsold", SpaceStock, false},
	KindGetAvailable:  {"GET available", SpaceStock, false},
	KindGetCustomer:   {"GET customer", SpaceStock, false},
	KindGetSeatMap:    {"STALEGET", SpaceStock, false},
}

var writeMixKinds = map[string]Kind{
	"set":             KindSet,
	"set_nx":          KindSetIfAbsent,
	"compare_and_set": KindSetIfEqual,
	"delete":          KindDelete,
	"increment":       KindIncrement,
}

// String returns the command of the kind.
func (k Kind) String() string { return kindProperties[k].name }

// GetSpace returns the key space that the kind operates on.
func (k Kind) GetSpace() KeySpace { return kindProperties[k].space }

// IsWrite reports whether the kind can change its key.
func (k Kind) IsWrite() bool { return kindProperties[k].isWrite }

// IsHoldUpdate reports whether the kind extends, confirms or releases a hold.
func (k Kind) IsHoldUpdate() bool { return k == KindExtend || k == KindConfirm || k == KindRelease }

// GetReadKind returns the kind that reads a key of the space.
func (s KeySpace) GetReadKind() Kind { return [...]Kind{KindGet, KindGetCounter, KindGetStock}[s] }

// Operation is one generated request.
type Operation struct {
	Due    time.Duration // from the start of the load
	Key    KeyIndex      // in a booking workload a show, or the rank of an order record by recency
	Kind   Kind
	Amount uint8 // of KindIncrement and the hot writes
}
