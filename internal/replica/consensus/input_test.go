package consensus

import (
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
)

// proof is the input of a replica that has no leader, no checkpoint and no slack.
type proof peers.Rejoin

func (p proof) Proof() peers.Rejoin { return peers.Rejoin(p) }
func (proof) HasLeader() bool       { return false }
func (proof) Whole() bool           { return false }
func (proof) Slack() time.Duration  { return 0 }
func (proof) Doubts() bool          { return false }
func (proof) HoldsBack() bool       { return false }

func (proof) OwnSlack() time.Duration                { return 0 }
func (proof) SlackOf(*peers.Heartbeat) time.Duration { return 0 }
