package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	roleGateway    = "gateway"
	roleController = "controller"
	roleHost       = "host"
	roleStore      = "store"
	roleGenerator  = "generator"

	// portsPerRole is also the most processes of one role on a machine.
	portsPerRole         = 100
	monitoringPortOffset = 500
	portCount            = 2 * monitoringPortOffset
	maxMachineIndex      = 99_999
)

var (
	// nodeRoles is in the order of the roles' port ranges.
	nodeRoles = []string{roleGateway, roleController, roleHost, roleStore}
	allRoles  = append(slices.Clone(nodeRoles), roleGenerator)
)

// inventory describes a fleet. inventory.yaml documents its keys.
type inventory struct {
	Address              string              `yaml:"address"`
	Listen               string              `yaml:"listen"`
	MonitoringListen     string              `yaml:"monitoring_listen"`
	BasePort             int                 `yaml:"base_port"`
	CredentialsDirectory string              `yaml:"credentials_dir"`
	GatewayURL           string              `yaml:"gateway_url"`
	Flags                map[string][]string `yaml:"flags"`
	Groups               []group             `yaml:"groups"`

	// processes is in the order of Groups, so appending a group renames no process.
	processes []process
}

type group struct {
	Machines  indexRange     `yaml:"machines"`
	Address   string         `yaml:"address"`
	Zones     []string       `yaml:"zones"`
	Processes map[string]int `yaml:"processes"`
}

// indexRange includes both of its ends.
type indexRange struct{ first, last int }

func (r indexRange) contains(index int) bool { return r.first <= index && index <= r.last }

func (r *indexRange) UnmarshalText(text []byte) error {
	first, last, isRange := strings.Cut(string(text), "-")
	if !isRange {
		last = first
	}
	var firstErr, lastErr error
	r.first, firstErr = strconv.Atoi(first)
	r.last, lastErr = strconv.Atoi(last)
	if firstErr != nil || lastErr != nil || r.first > r.last || r.last > maxMachineIndex {
		return fmt.Errorf("machines is %q; expected INDEX or FIRST-LAST, up to %d", text, maxMachineIndex)
	}
	return nil
}

type machine struct {
	index         int
	address, zone string
	processCounts map[string]int
}

// process is a node or a load generator.
type process struct {
	machine *machine
	role    string
	// slot numbers the processes of one role on one machine.
	slot int
}

func (p process) getID() string { return fmt.Sprintf("%s-%d-%d", p.role, p.machine.index, p.slot) }

func decodeKnownFields(text string, value any) error {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	return decoder.Decode(value)
}

func readInventory(path string) (*inventory, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	v := &inventory{MonitoringListen: "127.0.0.1", BasePort: 8000, GatewayURL: "ws://{address}"}
	if err = decodeKnownFields(string(content), v); err == nil {
		err = cmp.Or(v.checkSettings(), v.expandGroups())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

func checkRole(source, role string) error {
	if !slices.Contains(allRoles, role) {
		return fmt.Errorf("%s has the role %q; expected one of %s", source, role, strings.Join(allRoles, ", "))
	}
	return nil
}

func (v *inventory) checkSettings() error {
	if v.BasePort < 1 || v.BasePort > math.MaxUint16-portCount {
		return fmt.Errorf("base_port is %d; expected 1 to %d", v.BasePort, math.MaxUint16-portCount)
	}
	for role := range v.Flags {
		if err := checkRole("flags", role); err != nil {
			return err
		}
	}
	return nil
}

func (v *inventory) expandGroups() error {
	machines := map[int]*machine{}
	for _, g := range v.Groups {
		for index := g.Machines.first; index <= g.Machines.last; index++ {
			if machines[index] == nil {
				machines[index] = &machine{index: index, address: v.Address, processCounts: map[string]int{}}
			}
			if err := v.applyGroup(g, machines[index]); err != nil {
				return err
			}
		}
	}
	for _, p := range v.processes {
		if p.machine.address == "" {
			return fmt.Errorf("machine %d has no address", p.machine.index)
		}
	}
	if len(v.listByRole(roleController)) == 0 {
		return errors.New("no group has a controller")
	}
	return nil
}

func (v *inventory) applyGroup(g group, m *machine) error {
	m.address = cmp.Or(g.Address, m.address)
	if len(g.Zones) > 0 {
		m.zone = g.Zones[(m.index-g.Machines.first)%len(g.Zones)]
	}
	for role, count := range g.Processes {
		if err := checkRole("processes", role); err != nil {
			return err
		}
		if limit := portsPerRole - m.processCounts[role]; count < 0 || count > limit {
			return fmt.Errorf("processes.%s of machine %d is %d; expected 0 to %d", role, m.index, count, limit)
		}
		for range count {
			v.processes = append(v.processes, process{machine: m, role: role, slot: m.processCounts[role]})
			m.processCounts[role]++
		}
	}
	return nil
}

func (v *inventory) listByRole(role string) []process {
	return slices.DeleteFunc(slices.Clone(v.processes), func(p process) bool { return p.role != role })
}

func (m *machine) formatAddress(hostTemplate string, port int) string {
	return net.JoinHostPort(strings.ReplaceAll(hostTemplate, "{index}", strconv.Itoa(m.index)), strconv.Itoa(port))
}

func (v *inventory) formatAddress(p process, hostTemplate string, portOffset int) string {
	return p.machine.formatAddress(hostTemplate, v.BasePort+slices.Index(nodeRoles, p.role)*portsPerRole+p.slot+portOffset)
}

// getProbeAddress has the first port after those of the nodes. An empty hostTemplate selects m's address.
func (v *inventory) getProbeAddress(m *machine, hostTemplate string) string {
	return m.formatAddress(cmp.Or(hostTemplate, m.address), v.BasePort+len(nodeRoles)*portsPerRole)
}

func (v *inventory) getAddress(p process) string { return v.formatAddress(p, p.machine.address, 0) }

func (v *inventory) getMonitoringAddress(p process) string {
	return v.formatAddress(p, v.MonitoringListen, monitoringPortOffset)
}

func (v *inventory) joinAddresses(processes []process, template string) string {
	var elements []string
	for _, p := range processes {
		elements = append(elements, strings.ReplaceAll(template, "{address}", v.getAddress(p)))
	}
	return strings.Join(elements, ",")
}

func (v *inventory) formatControllers() string {
	return v.joinAddresses(v.listByRole(roleController), "{address}")
}

func (v *inventory) formatGateways() string {
	return v.joinAddresses(v.listByRole(roleGateway), v.GatewayURL)
}

func (v *inventory) formatGatewaysOutside(zone string) string {
	gateways := slices.DeleteFunc(v.listByRole(roleGateway), func(p process) bool { return p.machine.zone == zone })
	return v.joinAddresses(gateways, v.GatewayURL)
}

func (v *inventory) buildConnectionArgs() []string {
	args := []string{"--controllers=" + v.formatControllers()}
	if v.CredentialsDirectory != "" {
		args = append(args, "--credentials-dir="+v.CredentialsDirectory)
	}
	return args
}
