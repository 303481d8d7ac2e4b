package command_test

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/frontend/server"
	"github.com/vurelia/onetrip/internal/frontend/waitqueue"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// formPermissions are those of the user of a formServer.
type formPermissions struct {
	role        config.Role
	keyPatterns []string
}

var fullPermissions = formPermissions{role: config.RoleReadWrite}

// formUser has permissions, and whether they suffice for the command under test.
type formUser struct {
	formPermissions
	isPermitted bool
}

// formServer is a real server with one logged-in client. Its backend is a database that the test replaces.
type formServer struct {
	t       *testing.T
	user    config.User
	users   *security.Users
	waiters waitqueue.Table
	socket  net.Conn
	replies *resp.ReplyReader

	mutex    sync.Mutex
	database *database
}

func startFormServer(t *testing.T) *formServer {
	s := &formServer{t: t, user: securitytest.NewUser(t, "default", fullPermissions.role)}
	s.users = security.NewUsers([]config.User{s.user})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	cluster := &config.Cluster{
		Name: "forms", PartitionCount: 1, Sites: []config.Site{{Name: "east", Weight: 1}},
		Nodes: []config.Node{{Name: "east/0", Site: "east", ClientAddress: listener.Addr().String()}},
	}
	running := server.New(server.Options{
		Backend: s, Cluster: cluster, Placement: placement.New(cluster), Users: s.users, Waiters: &s.waiters,
		PubSub: pubsub.New(nil, nil), Logger: slog.New(slog.DiscardHandler), RequestTimeout: time.Hour,
	})
	served := make(chan error)
	go func() { served <- running.Serve(listener) }()
	t.Cleanup(func() {
		testutil.RequireNoError(t, running.Close())
		testutil.RequireNoError(t, <-served)
	})
	s.socket, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = s.socket.Close() })
	s.replies = resp.NewReplyReader(s.socket)
	if reply := s.runRequest(commandtest.SplitArguments("AUTH default-password")); reply != "+OK\r\n" {
		t.Fatalf("the reply to AUTH is %q, expected OK", reply)
	}
	return s
}

func (s *formServer) SubmitFrom(_ *router.Connection, operation command.Operation, done func(reply []byte)) {
	var reply string
	defer func() { done([]byte(reply)) }() // A fatal error of the database must not leave the client waiting.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply = s.database.submitOperation(operation, nil)
}

func (*formServer) ShouldRefuse(uint64, uint16) bool { return false }

// setDatabase returns once the server no longer accesses the previous database.
func (s *formServer) setDatabase(d *database) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database = d
}

func (s *formServer) setPermissions(permissions formPermissions) {
	s.user.Role, s.user.KeyPatterns = permissions.role, slices.Clone(permissions.keyPatterns)
	s.users.Replace([]config.User{s.user})
}

func (s *formServer) sendRequest(arguments [][]byte) {
	testutil.RequireNoError(s.t, s.socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err := s.socket.Write(resp.AppendRequest(nil, arguments...))
	testutil.RequireNoError(s.t, err)
}

func (s *formServer) readReply(arguments [][]byte) string {
	reply, err := s.replies.ReadEncoded()
	if err != nil {
		s.t.Fatalf("%.40q has no reply: %v", arguments, err)
	}
	return string(reply)
}

func (s *formServer) runRequest(arguments [][]byte) string {
	s.sendRequest(arguments)
	return s.readReply(arguments)
}
