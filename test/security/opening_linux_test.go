package security

import (
	"errors"
	"os"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestNodeAppliesRemovalOfUserWhileItOpensItsStore(t *testing.T) {
	c, ctx := startCluster(t, localcluster.Options{}), t.Context()
	original := c.readFile("cluster.toml")
	c.ApplyFault("stop", "site0")
	c.writeFile("cluster.toml", original, c.expectSuccess("user app --role read-write --password-file app.password"))

	// A write lease blocks the node's open of this file, for 45 s by default.
	state, err := os.Open(c.getPath("nodes/site0-0/partition-0/STATE"))
	testutil.RequireNoError(t, err)
	_, err = unix.FcntlInt(state.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	testutil.RequireNoError(t, err)
	started := make(chan error, 1)
	go func() { started <- localcluster.ApplyFault(ctx, c.GetDataDirectory(), "start", []string{"site0"}) }()
	defer func() { testutil.RequireNoError(t, errors.Join(state.Close(), <-started)) }()

	app := c.connectUser("app", c.readFile("app.password"))
	c.waitUntil("a write through the other sites", func() error { return app.Set(ctx, "key", "value", 0).Err() })
	c.writeFile("cluster.toml", original)
	testutil.WaitUntil(t, "the refusal of the removed user", func() bool { return redis.HasErrorPrefix(app.Ping(ctx).Err(), "NOAUTH") })
	if len(started) > 0 {
		t.Fatal("the node has opened its store despite the lease")
	}
}
