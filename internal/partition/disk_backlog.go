package partition

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// wouldOverloadDisk reports whether compiled is a read that needs the disk, while that is behind. Reads of cached rows and writes go on.
func (p *Partition) wouldOverloadDisk(compiled *command.Operation) bool {
	machine := p.options.Machine
	return compiled.Kind == command.KindRead && machine.IsPrefetchBacklogged() && machine.MayHaveEvicted(compiled.Keys)
}

func (p *Partition) refuseDiskRead(refused *submission) {
	p.options.Metrics.shedOperations[flowcontrol.CauseStoreBacklog].Inc()
	reply := p.getRefusal(replica.OutcomeOverloaded)
	if p.options.ClusterVersion.Get() >= formats.Cluster3 { // An earlier router does not know that refusal.
		reply = operation.ReplyDiskBacklog
	}
	refused.done(reply)
}
