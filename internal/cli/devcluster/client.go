package devcluster

import (
	"crypto/tls"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
)

// CallControllers passes call a client of the manifest's controllers, which is valid until call returns.
func (m Manifest) CallControllers(call func(*admin.Client) error) error {
	loop, err := reactor.Start()
	if err != nil {
		return err
	}
	defer loop.Stop()
	client := &admin.Client{Loop: loop, Controllers: m.ListControllerAddresses(), Cluster: m.GetClusterID()}
	if m.CredentialsDirectory != "" {
		config, err := credentials.Load(m.CredentialsDirectory)
		if err != nil {
			return err
		}
		client.LinkTLS = func() *tls.Config { return config }
	}
	return call(client)
}
