package transport

import (
	"errors"
	"strings"
	"sync"
	"time"
)

// A replaced machine that boots can have the name and the configured address of its successor. Of two such processes, the
// one that answers at the address gets the connection. Otherwise each would replace the other's without end.

// duplicateRefusalDuration is how long the result of one check holds. An address can resolve to another machine later.
const duplicateRefusalDuration = 2 * time.Second

var (
	errOtherProcess = errors.New("the acceptor is another process than the dialer expects")
	errDuplicate    = errors.New("another process answers at the dialer's peer address; stop the dialer if its machine was replaced")
)

// processID is random for each Transport, and not zero.
type processID uint64

// peerProcesses records the processes that have dialed under one peer's name.
type peerProcesses struct {
	mutex             sync.Mutex
	admitted, refused processID
	refusalTime       time.Time
	// isContested is set once two of them have overlapped.
	isContested bool
}

func (r *peerProcesses) isRefused(process processID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return process == r.refused && time.Since(r.refusalTime) < duplicateRefusalDuration
}

// admitProcess reports false if another process answers at the peer's address. It does not ask after an ordinary restart, which
// closes a permanent connection first. An address that does not answer proves nothing, since it may be changing.
func (p *peer) admitProcess(process processID) bool {
	r := &p.processes
	r.mutex.Lock()
	isNew := process != r.admitted
	r.isContested = r.isContested || isNew && p.sender.Load() != nil
	needsCheck := isNew && (r.isContested || p.getMode() == modeOnDemand)
	r.mutex.Unlock()

	isDuplicate := needsCheck && p.hasOtherProcess(process)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isDuplicate {
		r.refused, r.refusalTime = process, time.Now()
	} else {
		r.admitted = process
	}
	return !isDuplicate
}

func (p *peer) hasOtherProcess(expected processID) bool {
	connection, err := p.transport.dialWithHello(p.transport.ctx, p.id, hello{isStream: true, toProcess: expected})
	if err == nil {
		_ = connection.Close() // The handshake is the result.
	}
	return errors.Is(err, ErrIncompatible) && strings.HasSuffix(err.Error(), errOtherProcess.Error())
}
