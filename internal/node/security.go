package node

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
)

const reloadPollInterval = time.Second

// accessControl holds what protects a node's three addresses.
type accessControl struct {
	// identity and serverTLS are nil without TLS, and users without logins.
	identity  *security.Identity
	serverTLS *tls.Config
	users     *security.Users

	configPath string
	isInsecure bool
}

func loadAccessControl(cluster *config.Cluster, nodeName string) (access accessControl, err error) {
	access = accessControl{users: security.NewUsers(cluster.Users), configPath: cluster.Path, isInsecure: cluster.IsInsecure}
	if cluster.CertificateDirectory != "" {
		if access.identity, err = security.LoadIdentity(cluster.CertificateDirectory, cluster.Name, nodeName); err == nil {
			access.serverTLS = access.identity.NewServerConfig()
		}
	}
	return access, err
}

// setUpSecurity registers the tasks that reload the certificate and the users, and their metrics.
func (n *node) setUpSecurity() {
	identity, users := n.access.identity, n.access.users
	if n.access.isInsecure && (identity == nil || users == nil) {
		n.logger.Warn("insecure = true: the addresses are not fully protected", "has_tls", identity != nil, "has_users", users != nil)
	}
	if identity != nil {
		n.addReloadTask("certificate", identity.Reload, identity.ListFiles()...)
		n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "onetrip_certificate_expiry_timestamp_seconds", Help: "When the node's certificate or its CA expires, in Unix time.",
		}, func() float64 { return float64(identity.GetExpiryTime().Unix()) }))
	}
	if users != nil {
		n.addReloadTask("users", n.access.reloadUsers, n.access.configPath)
		n.metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "onetrip_login_failures_total", Help: "Failed logins at the client and admin addresses.",
		}, func() float64 { return float64(users.GetFailureCount()) }))
	}
}

// reloadUsers never turns logins off.
func (a accessControl) reloadUsers() error {
	cluster, err := config.Load(a.configPath)
	if err != nil {
		return err
	}
	if len(cluster.Users) == 0 {
		return errors.New("the configuration has no [[user]]; turning logins off requires a restart")
	}
	a.users.Replace(cluster.Users)
	return nil
}

// addReloadTask calls reload whenever one of the files has changed, until it succeeds.
func (n *node) addReloadTask(subject string, reload func() error, paths ...string) {
	hasFailed := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "onetrip_reload_failed", Help: "1 if the last reload failed, so that the previous state is in use.",
		ConstLabels: prometheus.Labels{"subject": subject},
	})
	n.metrics.MustRegister(hasFailed)
	n.addTask(func(ctx context.Context) {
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
			if err != nil {
				hasFailed.Set(1)
				n.logger.Error("reload failed; the previous state stays in use", "subject", subject, "error", err)
			} else {
				hasFailed.Set(0)
				n.logger.Info("loaded", "subject", subject)
			}
		}
	})
}
