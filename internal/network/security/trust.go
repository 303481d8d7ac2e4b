package security

import (
	"crypto/x509"
	"maps"
	"slices"
	"sync"
	"time"
)

// trustWatch belongs to an open connection with another node.
type trustWatch struct {
	presented []*x509.Certificate
	// startTime is when presented was valid. A connection may outlive its certificate.
	startTime    time.Time
	onRevocation func()
}

type trustWatches struct {
	mutex   sync.Mutex
	watches map[*trustWatch]bool
}

// WatchTrust calls onRevocation once the presented certificates of a peer have no chain to a trusted CA, unless stop is called first.
func (i *Identity) WatchTrust(presented []*x509.Certificate, onRevocation func()) (stop func()) {
	watch := &trustWatch{presented, time.Now(), onRevocation}
	i.peers.mutex.Lock()
	i.peers.watches[watch] = true
	i.peers.mutex.Unlock()
	i.verifyWatch(watch) // A Reload may have followed the start of the handshake.
	return func() { i.peers.removeWatch(watch) }
}

func (w *trustWatches) removeWatch(watch *trustWatch) (wasPresent bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer delete(w.watches, watch)
	return w.watches[watch]
}

func (w *trustWatches) listWatches() []*trustWatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.watches))
}

// verifyWatch accepts a CA that was valid at the start of the connection, and one that has been renewed since.
func (i *Identity) verifyWatch(watch *trustWatch) {
	authorities, now := i.current.Load().authorities, time.Now()
	_, err := i.verifyChain(authorities, watch.presented, watch.startTime)
	if err != nil {
		_, err = i.verifyChain(authorities, extendValidity(watch.presented, now), now)
	}
	if err != nil && i.peers.removeWatch(watch) {
		watch.onRevocation()
	}
}

// extendValidity returns copies of certificates that expire at endTime. Their signatures cover only the unchanged encoding.
func extendValidity(certificates []*x509.Certificate, endTime time.Time) (copies []*x509.Certificate) {
	for _, certificate := range certificates {
		extended := *certificate
		extended.NotAfter = endTime
		copies = append(copies, &extended)
	}
	return copies
}
