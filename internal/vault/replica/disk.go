package replica

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}
