// Package accesscontrol loads a node's certificate and users, and reloads them when their files change.
package accesscontrol

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
)

const reloadPollInterval = time.Second

// Credentials hold what protects a node's three addresses.
type Credentials struct {
	// Identity and ServerTLS are nil without TLS, and Users without logins.
	Identity  *security.Identity
	ServerTLS *tls.Config
	Users     *security.Users

	configPath string
	IsInsecure bool
}

// LoadCredentials reads the certificate of the named node, if cluster has TLS.
func LoadCredentials(cluster *config.Cluster, nodeName string) (access Credentials, err error) {
	access = Credentials{Users: security.NewUsers(cluster.Users), configPath: cluster.Path, IsInsecure: cluster.IsInsecure}
	if cluster.CertificateDirectory != "" {
		if access.Identity, err = security.LoadIdentity(cluster.CertificateDirectory, cluster.Name, nodeName); err == nil {
			access.ServerTLS = access.Identity.NewServerConfig()
			if self, err := cluster.FindNode(nodeName); err == nil {
				_ = access.Identity.RequireHosts(cluster.Nodes[self]) // Clients that use other names can run without these hosts.
			}
		}
	}
	return access, err
}

// BuildReloadTasks returns the tasks that reload the certificate and the users, and registers their metrics.
func (a Credentials) BuildReloadTasks(registerer prometheus.Registerer, logger *slog.Logger, auditLog *audit.Log) (tasks []func(context.Context)) {
	identity, users := a.Identity, a.Users
	if a.IsInsecure && (identity == nil || users == nil) {
		logger.Warn("insecure = true: the addresses are not fully protected", "has_tls", identity != nil, "has_users", users != nil)
	}
	if identity != nil {
		tasks = append(tasks, newReloadTask(registerer, logger, auditLog, "certificate", identity.Reload, identity.ListFiles()...))
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "onetrip_certificate_expiry_timestamp_seconds", Help: "When the node's certificate or its CA expires, in Unix time.",
		}, func() float64 { return float64(identity.GetExpiryTime().Unix()) }))
	}
	if users != nil {
		tasks = append(tasks, newReloadTask(registerer, logger, auditLog, "users", func() error { return a.reloadUsers(auditLog) }, a.configPath))
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "onetrip_login_failures_total", Help: "Failed logins at the client and admin addresses.",
		}, func() float64 { return float64(users.GetFailureCount()) }))
	}
	return tasks
}

// reloadUsers never turns logins off.
func (a Credentials) reloadUsers(auditLog *audit.Log) error {
	cluster, err := config.Load(a.configPath)
	if err != nil {
		return err
	}
	if len(cluster.Users) == 0 {
		return errors.New("the configuration has no [[user]]; turning logins off requires a restart")
	}
	for _, change := range a.Users.Replace(cluster.Users) {
		auditLog.RecordEvent(audit.Event{
			Kind: audit.KindAction, Action: "change user", Detail: change, HasBoundedDetail: true, Outcome: audit.OutcomeOK, Aggregation: audit.AggregateNone,
		})
	}
	return nil
}

// newReloadTask calls reload, and returns a task that calls reload whenever one of the files has changed, until it succeeds.
func newReloadTask(registerer prometheus.Registerer, logger *slog.Logger, auditLog *audit.Log, subject string, reload func() error, paths ...string) func(context.Context) {
	hasFailed := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "onetrip_reload_failed", Help: "1 if the last reload failed, so that the previous state is in use.",
		ConstLabels: prometheus.Labels{"subject": subject},
	})
	registerer.MustRegister(hasFailed)
	_ = reload() // The files may have changed while the node read its log. The task repeats this call, and reports a failure.
	return func(ctx context.Context) {
		watcher := security.NewFileWatcher(paths...)
		for ticks := time.Tick(reloadPollInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			isNewResult, err := watcher.PollAndReload(reload)
			if !isNewResult {
				continue
			}
			event := audit.Event{Kind: audit.KindAction, Action: "reload " + subject, Outcome: audit.OutcomeOK, Aggregation: audit.AggregateNone}
			if err != nil {
				event.Outcome = "failed"
				hasFailed.Set(1)
				logger.Error("reload failed; the previous state stays in use", "subject", subject, "error", err)
			} else {
				hasFailed.Set(0)
				logger.Info("loaded", "subject", subject)
			}
			auditLog.RecordEvent(event)
		}
	}
}
