// Package script runs rooms that are written in TypeScript or JavaScript, on an embedded engine.
//
// It adapts a script's classes to [roomd.Handler], so turns, storage and every
// guarantee are those of a Go room. The binary roomd uses it for --script. A Go application can add a script's types to its own:
//
//	code, err := script.Bundle("rooms.ts")
//	...
//	types, err := script.Load(code, script.Options{})
//	...
//	roomd.Main(append(types, goType)...)
package script

import (
	"cmp"
	"encoding/json"
	"fmt"
	goruntime "runtime"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/pool"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// The defaults of [Options].
const (
	DefaultTurnTimeout   = 2 * time.Second
	DefaultMaxTurnMemory = 256 << 20
)

// Options limit a script. A turn that exceeds a limit fails, and its runtime is replaced.
type Options struct {
	// TurnTimeout bounds the CPU time of one turn's JavaScript. Keep it below the host's --turn-timeout, which isolates the room.
	TurnTimeout time.Duration
	// MaxTurnMemory is how many bytes one turn, or one whole task, may add to its runtime's heap.
	MaxTurnMemory int
}

// program is a compiled script, with the runtimes that run it.
type program struct {
	limits     quickjs.Limits
	bytecodes  [][]byte
	sources    sourceMapper
	rooms      *pool.Pool[*runtime]
	quarantine quarantine
	// taskSemaphore has an element for each task that is in a long computation. More than one per core would only delay turns.
	taskSemaphore chan struct{}
	// idleTaskRuntimes keeps runtimes whose tasks have finished.
	idleTaskRuntimes chan *runtime
}

// Load returns the room types that the result of [Bundle] exports. It runs the script's top level, as each runtime does again.
func Load(code string, options Options) ([]*roomd.Type, error) {
	p, err := compileProgram(code, options)
	if err != nil {
		return nil, err
	}
	return p.buildTypes()
}

func compileProgram(code string, options Options) (*program, error) {
	p := &program{
		limits: quickjs.Limits{
			Timeout: cmp.Or(options.TurnTimeout, DefaultTurnTimeout), MaxGrowth: cmp.Or(options.MaxTurnMemory, DefaultMaxTurnMemory),
		},
		idleTaskRuntimes: make(chan *runtime, maxIdleTaskRuntimes),
		taskSemaphore:    make(chan struct{}, goruntime.GOMAXPROCS(0)),
	}
	p.rooms = pool.New(p.newRuntime)
	prelude, err := bundlePrelude()
	if err != nil {
		return nil, err
	}
	code, p.sources = splitSourceMap(code)
	compiler := quickjs.New(&p.limits, nil)
	defer compiler.Close()
	for _, file := range [][2]string{{preludeName, prelude}, {bundleName, wrapModule(code)}, {loaderName, loaderSource}} {
		bytecode, err := compiler.Compile(file[0], file[1])
		if err != nil {
			return nil, p.convertError(err)
		}
		p.bytecodes = append(p.bytecodes, bytecode)
	}
	return p, nil
}

// typeDescription is what describeTypes in prelude/dispatch.ts reports of a class. Its position in that list identifies the class.
type typeDescription struct {
	Name   string
	IsRoot bool
	// Functions has the names of the class's static functions and of its prototype's methods.
	Functions           map[string]bool
	Tasks               []string
	ChildIndexes        []int
	Schema              uint32
	OpenSendsSnapshot   bool
	AutoResponses       map[string]string
	Subprotocols        []string
	RefusalCode         int
	AcceptsTokenMessage bool
	AcceptsIDMessage    bool
	MaxMessageSize      int
	MaxStorageSize      int64
	// ResumeGracePeriod is in milliseconds.
	ResumeGracePeriod int
}

func (p *program) buildTypes() (roots []*roomd.Type, err error) {
	r, err := p.newRuntime()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	result, err := r.vm.Call("describeTypes")
	if err != nil {
		return nil, p.convertError(err)
	}
	var descriptions []typeDescription
	if err := json.Unmarshal([]byte(fmt.Sprint(result)), &descriptions); err != nil {
		return nil, fmt.Errorf("a class has an invalid static field: %w", err)
	}
	types := make([]*roomd.Type, len(descriptions))
	for index := range descriptions {
		types[index] = (&class{p, index, descriptions[index]}).buildType()
	}
	for index, description := range descriptions {
		if !description.IsRoot {
			continue
		}
		roots = append(roots, types[index])
		types[index].ChildTypes = []*roomd.Type{legacyTimerType}
		for _, childIndex := range description.ChildIndexes {
			types[index].ChildTypes = append(types[index].ChildTypes, types[childIndex])
		}
	}
	return roots, nil
}
