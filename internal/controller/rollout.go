package controller

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxCohortPrefixes bounds the size of a rollout in the view, and the cost of placing a room.
const maxCohortPrefixes = 64

var errNoRollout = errors.New("the cluster has had no rollout")

// getRollout returns the rollout of the next view, or nil.
func (d *draft) getRollout() *protocol.Rollout { return cmp.Or(d.Rollout, d.cluster.view.Rollout) }

// setRollout gives rollout a later time than its predecessor's, by which hosts recognize a change.
func (d *draft) setRollout(rollout protocol.Rollout, wallTime time.Time) {
	rollout.Time = wallTime.UnixMilli()
	if previous := d.getRollout(); previous != nil {
		rollout.Time = max(rollout.Time, previous.Time+1)
	}
	d.Rollout = &rollout
	d.config.Logger.Info("changing the rollout", "rollout", describeRollout(&rollout).String(), "view", d.Version)
}

// listHosts returns the hosts of the next view that are canaries, or those that are not.
func (d *draft) listHosts(isCanary bool) []*peer {
	return slicesx.Filter(d.cluster.peers.all, func(p *peer) bool {
		listing := d.getListing(p)
		return p.Role == protocol.RoleHost && listing != nil && listing.IsCanary == isCanary
	})
}

func filterByBuild(hosts []*peer, build string) []*peer {
	return slicesx.Filter(hosts, func(p *peer) bool { return p.Build == build })
}

// checkRolloutAdmission returns the reason why p must not join, or "". A host of an unfinished build cannot be regular, because
// it would take any room. Nor can it silently be a canary: it would be ready, so a rolling restart would go on to stop every regular host.
func (d *draft) checkRolloutAdmission(p *peer) string {
	rollout := d.getRollout()
	if p.Role != protocol.RoleHost || p.IsCanary || rollout == nil || rollout.Build != p.Build || rollout.State == protocol.RolloutFinished {
		return ""
	}
	return fmt.Sprintf("host %q has build %s, whose rollout is %s; start it with --canary, or finish a rollout of that build first",
		p.ID, p.Build, admin.RolloutStates[rollout.State])
}

// isAdmittedAsCanary decides [protocol.Member.IsCanary] for a joining node. A host keeps its
// flag after its rollout has finished, so the flag does not apply to a build that is in service.
// A finished schema is in service even if no regular host reads it, because its rooms can never return.
func (d *draft) isAdmittedAsCanary(p *peer) bool {
	if rollout := d.getRollout(); rollout.HasState(p.Build, protocol.RolloutFinished) && rollout.RaisesSchema {
		return false
	}
	return p.IsCanary && len(filterByBuild(d.listHosts(false), p.Build)) == 0
}

// promoteFinishedCanaries puts the build of a finished rollout in service whenever no regular host would remain.
func (d *draft) promoteFinishedCanaries() {
	rollout := d.getRollout()
	if rollout == nil || rollout.State != protocol.RolloutFinished {
		return
	}
	if !slices.ContainsFunc(d.listHosts(false), func(p *peer) bool { return d.isStaying(p) && p.heartbeat.Intent != protocol.IntentDrain }) {
		d.promoteCanaries(rollout.Build)
	}
}

func (d *draft) startRollout(request admin.StartRolloutRequest, wallTime time.Time) error {
	if d.Format < protocol.FormatRollouts {
		return fmt.Errorf("rollouts need stored format %d, and the cluster has format %d; it rises %v after every node is upgraded",
			protocol.FormatRollouts, d.Format, formatUpgradeDelay)
	}
	build, err := d.selectRolloutBuild(request.Build)
	if err != nil {
		return err
	}
	previous, canaries := d.getRollout(), filterByBuild(d.listHosts(true), build)
	switch {
	case previous != nil && previous.State == protocol.RolloutRunning && previous.Build != build:
		return fmt.Errorf("the rollout of build %s is running; abort or finish it first", previous.Build)
	case previous.HasState(build, protocol.RolloutAborted) && !request.IsRetry:
		return fmt.Errorf("the rollout of build %s was aborted: %s; pass --retry to start it again", build, previous.AbortReason)
	case len(canaries) == 0:
		return fmt.Errorf("no canary host runs build %s", build)
	case len(d.listHosts(false)) == 0:
		return errors.New("the cluster has no regular host, which an abort would need")
	}
	raisesSchema, err := d.checkSchemas(build)
	if err != nil {
		return err
	}
	if err := d.checkSchemaChange(build, raisesSchema); err != nil {
		return err
	}
	cohort, err := parseCohort(request, canaries[0].RoomTypes)
	if err != nil {
		return err
	}
	isRepeated := previous.HasState(build, protocol.RolloutRunning) && previous.Cohort.Equal(cohort) &&
		previous.DisablesAutomaticAbort == request.DisablesAutomaticAbort
	if !isRepeated {
		d.setRollout(protocol.Rollout{
			Build: build, Cohort: cohort, DisablesAutomaticAbort: request.DisablesAutomaticAbort, RaisesSchema: raisesSchema,
		}, wallTime)
	}
	return nil
}

// checkSchemaChange returns the reason why the cluster could lose track of a room that needs a revert, or nil.
func (d *draft) checkSchemaChange(build string, raisesSchema bool) error {
	previous := d.getRollout()
	switch {
	case raisesSchema && d.Format < protocol.Format6:
		return fmt.Errorf("build %s has a higher schema, which needs stored format %d, and the cluster has format %d; it rises %v after every node is upgraded",
			build, protocol.Format6, d.Format, formatUpgradeDelay)
	case !previous.TracksRooms() || previous.State != protocol.RolloutAborted:
		return nil
	case raisesSchema && previous.Build == build: // Another build may raise another type, or raise this one less.
		return nil
	}
	if roomCount := d.cluster.countRoomsLeft(previous); roomCount == nil || *roomCount > 0 {
		return fmt.Errorf(`rooms may still have the schema of build %s; wait until "rollout abort" has returned them`, previous.Build)
	}
	return nil
}

func (d *draft) selectRolloutBuild(requested string) (string, error) {
	if requested != "" {
		return requested, nil
	}
	if rollout := d.getRollout(); rollout != nil && rollout.State == protocol.RolloutRunning {
		return rollout.Build, nil
	}
	var builds []string
	for _, host := range d.listHosts(true) {
		builds = append(builds, host.Build)
	}
	slices.Sort(builds)
	switch builds = slices.Compact(builds); len(builds) {
	case 0:
		return "", errors.New(`the cluster has no canary host; start one with "host --canary", from a build that no regular host runs`)
	case 1:
		return builds[0], nil
	}
	return "", fmt.Errorf("canary hosts run the builds %s; select one with --build", strings.Join(builds, " and "))
}

func parseCohort(request admin.StartRolloutRequest, roomTypes []protocol.RoomType) (protocol.Cohort, error) {
	cohort := protocol.Cohort{Prefixes: request.Prefixes}
	if err := request.Validate(); err != nil {
		return cohort, err
	}
	cohort.BasisPoints = uint32(math.Round(request.Percent * protocol.MaxBasisPoints / 100))
	if len(request.Prefixes) > maxCohortPrefixes {
		return cohort, fmt.Errorf("the cohort has %d prefixes; expected at most %d", len(request.Prefixes), maxCohortPrefixes)
	}
	for _, prefix := range request.Prefixes {
		hasType := slices.ContainsFunc(roomTypes, func(t protocol.RoomType) bool { return strings.HasPrefix(prefix, t.Name+"/") })
		if !hasType || len(prefix) > protocol.MaxRoomIDSize {
			return cohort, fmt.Errorf(`--prefix %.400q must start with "TYPE/" for a room type of the build, and have at most %d bytes`, prefix, protocol.MaxRoomIDSize)
		}
	}
	return cohort, nil
}

// checkSchemas returns the reason why a room could not move between the canary hosts of build and the regular hosts, or nil.
// raisesSchema says that it needs a revert to return.
func (d *draft) checkSchemas(build string) (raisesSchema bool, err error) {
	regularHosts := d.listHosts(false)
	for _, canary := range filterByBuild(d.listHosts(true), build) {
		for _, offered := range canary.RoomTypes {
			isHigher, err := checkSchema(build, offered, regularHosts)
			if err != nil {
				return false, err
			}
			raisesSchema = raisesSchema || isHigher
		}
	}
	return raisesSchema, nil
}

func checkSchema(build string, offered protocol.RoomType, regularHosts []*peer) (isHigher bool, err error) {
	isKnown := len(regularHosts) == 0 // Then nothing can be compared, and an abort would only stop the cohort.
	for _, host := range regularHosts {
		index := slices.IndexFunc(host.RoomTypes, func(t protocol.RoomType) bool { return t.Name == offered.Name })
		if index < 0 {
			continue
		}
		isKnown = true
		switch schema := host.RoomTypes[index].Schema; {
		case offered.Schema > schema && !offered.Settings.Decode().CanRevert:
			return false, fmt.Errorf("build %s declares schema %d for room type %q, and host %q of build %s reads only schema %d, "+
				"so an abort could not return the rooms to it; give each type that has a migration a RevertStep",
				build, offered.Schema, offered.Name, host.ID, host.Build, schema)
		case offered.Schema > schema:
			isHigher = true
		case offered.Schema < schema:
			return false, fmt.Errorf("build %s reads only schema %d of room type %q, and host %q of build %s writes schema %d",
				build, offered.Schema, offered.Name, host.ID, host.Build, schema)
		}
		if childType := findAddedChildType(offered, host.RoomTypes[index]); childType != "" {
			return false, fmt.Errorf("build %s adds child type %q to room type %q, and host %q of build %s lacks it, so it could not read such children after an abort",
				build, childType, offered.Name, host.ID, host.Build)
		}
	}
	if !isKnown {
		return false, fmt.Errorf("build %s adds room type %q, which no regular host runs, so an abort could not return its rooms", build, offered.Name)
	}
	return isHigher, nil
}

// findAddedChildType returns a child type that offered has and regular lacks, or "".
func findAddedChildType(offered, regular protocol.RoomType) string {
	regularSettings := regular.Settings.Decode()
	for _, name := range offered.Settings.Decode().ChildTypes {
		if !slices.Contains(regularSettings.ChildTypes, name) {
			return name
		}
	}
	return ""
}

func (d *draft) abortRollout(reason string, wallTime time.Time) error {
	switch rollout := d.getRollout(); {
	case rollout == nil:
		return errNoRollout
	case rollout.State == protocol.RolloutFinished:
		return fmt.Errorf("the rollout of build %s has finished; to undo it, restart its hosts with the previous build", rollout.Build)
	case rollout.State == protocol.RolloutRunning:
		aborted := *rollout
		aborted.State, aborted.AbortReason = protocol.RolloutAborted, reason
		d.setRollout(aborted, wallTime)
	}
	return nil
}

func (d *draft) finishRollout(wallTime time.Time) error {
	switch rollout := d.getRollout(); {
	case rollout == nil:
		return errNoRollout
	case rollout.State == protocol.RolloutAborted:
		return fmt.Errorf("the rollout of build %s was aborted: %s", rollout.Build, rollout.AbortReason)
	case rollout.State == protocol.RolloutRunning:
		finished := *rollout
		finished.State = protocol.RolloutFinished
		d.setRollout(finished, wallTime)
	}
	d.promoteCanaries(d.getRollout().Build)
	return nil
}

// promoteCanaries makes the canary hosts of build regular hosts.
func (d *draft) promoteCanaries(build string) {
	for _, host := range filterByBuild(d.listHosts(true), build) {
		d.editListing(host).IsCanary = false
	}
}

// dispatchRolloutEdit is like dispatchEdit, and replies with the resulting rollout.
func dispatchRolloutEdit[Request any](call *adminCall, method admin.Method[Request, admin.Rollout], body []byte, edit func(*draft, Request, time.Time) error) {
	dispatchEdit(call, method, body, func(d *draft, request Request) (admin.Rollout, error) {
		if err := edit(d, request, call.loop.WallTime()); err != nil {
			return admin.Rollout{}, err
		}
		return describeRollout(d.getRollout()), nil
	})
}

// checkMoveTarget returns the reason why target would refuse room or hand it on at once, or nil.
func (c *clusterState) checkMoveTarget(room protocol.RoomID, target *peer) error {
	switch {
	case !c.view.MayRun(target.listing, room):
		return fmt.Errorf("target host %q is a canary, and no running rollout assigns room %q to its build", target.ID, room)
	case !target.isCanary() && c.view.HasCanaryFor(room):
		return fmt.Errorf("room %q is in the cohort of build %s, and target host %q is not a canary", room, c.view.Rollout.Build, target.ID)
	}
	return nil
}
