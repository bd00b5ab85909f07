package client

import "github.com/switchyard-log/switchyard/api"

// The handle that [Client.Log] returns may be collected and made again between two calls, so the
// client keeps its last move. A handle that [Log.Only] made keeps its own.

func (l *Log) setLastMove(move *api.Move) {
	if l.ownMove != nil {
		l.ownMove.Store(move)
	} else {
		l.client.moves.Store(l.name, move)
	}
}

// lastMove is nil if the handle has begun none.
func (l *Log) lastMove() *api.Move {
	if l.ownMove != nil {
		return l.ownMove.Load()
	}
	stored, _ := l.client.moves.Load(l.name)
	move, _ := stored.(*api.Move)
	return move
}
