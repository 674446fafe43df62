package devcluster

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	psprocess "github.com/shirou/gopsutil/v4/process"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// updateMember calls update with the mutex held, and returns the node's process.
func (c *Cluster) updateMember(id string, update func(*member) error) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, err := c.findMember(id)
	if err != nil {
		return nil, err
	}
	err = update(m)
	return m.process, err
}

func (c *Cluster) signalNode(id string, signal syscall.Signal) (*process, error) {
	return c.updateMember(id, func(m *member) error {
		if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
			m.isExitExpected = true
		}
		m.process.sendSignal(signal)
		return nil
	})
}

// PauseNode sends SIGSTOP, and waits until the node has stopped.
func (c *Cluster) PauseNode(id string) error {
	_, err := c.updateMember(id, func(m *member) error { // The mutex delays ResumeNode, which could hide the stop.
		m.process.isPaused = true
		if m.process.command.Process.Signal(syscall.SIGSTOP) == nil { // It fails if the process has exited.
			WaitUntilStopped(m.process.command.Process.Pid)
		}
		return nil
	})
	return err
}

// WaitUntilStopped waits until a SIGSTOP has taken effect, or the process has ended. The kernel hands the signal
// to one thread, and the others keep running until that thread gets a CPU.
func WaitUntilStopped(pid int) {
	target := psprocess.Process{Pid: int32(pid)}
	for {
		status, err := target.Status()
		if err != nil || slices.Contains(status, psprocess.Stop) || slices.Contains(status, psprocess.Zombie) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(id string) error {
	_, err := c.updateMember(id, func(m *member) error {
		m.process.isPaused = false
		m.process.resumeUnlessStopped()
		return nil
	})
	return err
}

// StopForBurst sends SIGSTOP to the selected nodes without waiting, and returns the function that ends the burst.
// A node resumes when no burst and no [Cluster.PauseNode] stops it.
func (c *Cluster) StopForBurst(isSelected func(Node) bool) (endBurst func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var processes []*process
	for _, m := range c.members {
		if m.process != nil && isSelected(m.Node) {
			m.process.burstCount++
			m.process.sendSignal(syscall.SIGSTOP)
			processes = append(processes, m.process)
		}
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, p := range processes {
			p.burstCount--
			p.resumeUnlessStopped()
		}
	}
}

// KillNode sends SIGKILL and waits for the exit. The node stays down until [Cluster.StartNode].
func (c *Cluster) KillNode(id string) error {
	p, err := c.signalNode(id, syscall.SIGKILL)
	if err != nil {
		return err
	}
	return p.waitForExit(context.Background())
}

// StopNode sends SIGTERM and waits for the exit, whose status must be zero. The
// node stays down until [Cluster.StartNode].
func (c *Cluster) StopNode(ctx context.Context, id string) error {
	p, err := c.signalNode(id, syscall.SIGTERM)
	if err != nil {
		return err
	}
	return p.waitForSuccess(ctx)
}

// StartNode starts a node that is down, and waits until it is ready. A binary
// that is not empty replaces the node's executable.
func (c *Cluster) StartNode(ctx context.Context, id, binary string) error {
	if err := makeAbsolute(&binary); err != nil {
		return err
	}
	p, err := c.updateMember(id, func(m *member) error {
		m.Args = slices.Concat([]string{cmp.Or(binary, m.Args[0])}, m.Args[1:])
		return c.launchMember(m)
	})
	if err != nil {
		return err
	}
	return p.waitUntilReady(ctx)
}

// RestartNode is [Cluster.StopNode] followed by [Cluster.StartNode].
func (c *Cluster) RestartNode(ctx context.Context, id, binary string) error {
	if err := c.StopNode(ctx, id); err != nil {
		return err
	}
	return c.StartNode(ctx, id, binary)
}

// AddNode starts one more store, host or gateway, waits until it is ready and
// returns its ID. An empty binary means Config.Binary.
func (c *Cluster) AddNode(ctx context.Context, role protocol.Role, binary string) (string, error) {
	if err := makeAbsolute(&binary); err != nil {
		return "", err
	}
	p, err := c.launchNewMember(role, cmp.Or(binary, c.config.Binary))
	if err != nil {
		return "", err
	}
	return p.node.ID, p.waitUntilReady(ctx)
}

func (c *Cluster) launchNewMember(role protocol.Role, binary string) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, err := c.addMember(role)
	if err != nil {
		return nil, err
	}
	m.Args = c.buildArgs(binary, m.Node)
	err = c.launchMember(m)
	if m.process == nil {
		c.removeMember(m.ID)
	}
	return m.process, err
}

// RemoveNode is [Cluster.StopNode], after which the node leaves the manifest.
func (c *Cluster) RemoveNode(ctx context.Context, id string) error {
	if err := c.StopNode(ctx, id); err != nil {
		return err
	}
	return c.removeStoppedNode(id)
}

func (c *Cluster) removeStoppedNode(id string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeMember(id)
	return c.publishManifest()
}
