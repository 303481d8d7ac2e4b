package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file replaces a damaged log or store with an empty one, which the replicas then fill from their peers.

// damagedSuffix ends the name of a quarantined directory.
const damagedSuffix = ".damaged"

// openOrReplace calls open again after it has quarantined a damaged directory.
func (s *storage) openOrReplace(directory string, open func(directory string) error) error {
	err := open(directory)
	if !errors.Is(err, diskfile.ErrDamaged) {
		return err
	}
	if err := s.quarantineDirectory(directory, err); err != nil {
		return err
	}
	return open(directory)
}

// quarantineDirectory renames a damaged directory. Unreadable data may be intact, and an earlier quarantined copy may
// hold the only copy of a write, so it gives up neither unless checkRedundancy succeeds.
func (s *storage) quarantineDirectory(directory string, cause error) error {
	ids, err := s.listPartitions()
	if err != nil {
		return err
	}
	if directory != s.getLogDirectory() {
		ids = slices.DeleteFunc(ids, func(id placement.PartitionID) bool { return s.getStoreDirectory(id) != directory })
	}
	if err := s.checkRedundancy(ids); err == nil {
		s.deleteQuarantinedCopies(directory)
	} else if errors.Is(cause, diskfile.ErrUnreadable) {
		return errors.Join(cause, err)
	}
	target := directory + damagedSuffix
	for number, copies := 2, s.listQuarantinedCopies(directory); slices.Contains(copies, target); number++ {
		target = fmt.Sprintf("%s.%d%s", directory, number, damagedSuffix)
	}
	s.logger.Error("quarantining damaged data; it will be copied from peers", "moved_to", target, "error", cause)
	if err := s.host.getFileSystem().Rename(directory, target); err != nil {
		return err
	}
	return diskfile.SyncDirectory(s.host.getFileSystem(), s.directory)
}

func (s *storage) listQuarantinedCopies(directory string) (paths []string) {
	names, _ := s.host.getFileSystem().List(s.directory) // An unlisted copy is kept, because Rename replaces no directory.
	for _, name := range names {
		if path := s.host.getFileSystem().PathJoin(s.directory, name); strings.HasPrefix(path, directory+".") && strings.HasSuffix(path, damagedSuffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

// deleteQuarantinedCopies only logs a failure, because the damage itself can prevent the deletion.
func (s *storage) deleteQuarantinedCopies(directory string) {
	for _, path := range s.listQuarantinedCopies(directory) {
		if err := s.host.getFileSystem().RemoveAll(path); err != nil {
			s.logger.Warn("cannot delete quarantined data", "error", err)
		}
	}
}

// discardLog closes the log and quarantines it.
func (s *storage) discardLog(cause error) error {
	return errors.Join(s.log.Close(), s.quarantineDirectory(s.getLogDirectory(), cause))
}

// checkRedundancy returns an error unless each partition of ids is retired, or has caught-up voters on other nodes
// at a majority of the sites. The node's own replicas of ids must not run. Among any majority of replicas that call
// it, the last one to stop therefore gets an error, until one of the others is repaired.
func (n *node) checkRedundancy(ids []placement.PartitionID) error {
	ctx, v := context.Background(), n.view.Load()
	var peers []config.NodeID
	for index := range v.cluster.Nodes {
		if id := config.NodeID(index); id != n.self {
			peers = append(peers, id)
		}
	}
	var reachablePeers []config.NodeID
	voterSites := map[placement.PartitionID]knowledge.SiteSet{}
	for index, outcome := range callNodes[nodeVoters](ctx, n, peers, methodDescribeVoters, struct{}{}) {
		if outcome.err == nil {
			reachablePeers = append(reachablePeers, peers[index])
		}
		for id, state := range outcome.result {
			if state.UnusableReason == "" {
				voterSites[id] = voterSites[id].With(v.cluster.GetSite(peers[index]))
			}
		}
	}
	latest := v.membership
	for _, outcome := range callNodes[membershipExchange](ctx, n, reachablePeers, methodExchangeMembership, membershipExchange{Version: latest.Version}) {
		if newer := outcome.result.Membership; newer != nil && newer.Version > latest.Version {
			latest = newer
		}
	}
	for _, id := range ids {
		isRetired := latest.Version > 0 && latest.FindPartition(id) == nil
		if voterCount, majority := voterSites[id].Count(), knowledge.GetMajority(len(v.cluster.Sites)); voterCount < majority && !isRetired {
			return fmt.Errorf("the data is kept and will be read again, because partition %d has %d caught-up voters on other nodes, and a repair needs %d", id, voterCount, majority)
		}
	}
	return nil
}

// checkMembershipRedundancy returns cause, the error of an unreadable membership file, unless the peers serve every
// partition of this node without it.
func (n *node) checkMembershipRedundancy(cause error) error {
	ids, err := n.storage.listPartitions()
	if err = errors.Join(err, n.checkRedundancy(ids)); err != nil {
		return errors.Join(cause, err)
	}
	n.logger.Warn("ignoring an unreadable membership file", "error", cause)
	return nil
}
