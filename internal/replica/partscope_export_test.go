package replica

// WriteCheckpointOverParts signs a checkpoint of all that is held, hidden parts too, as the second release does.
func (r *Replica) WriteCheckpointOverParts() error {
	state, err := r.Records()
	if err != nil {
		return err
	}
	h, chunks := r.draftCheckpoint(&scope{frontier: r.graph.Frontier(), replaying: replaying{state: state}})
	for id, data := range chunks {
		r.storeChunk(id, data)
	}
	h.Op.Unfinished, r.state.Purge = nil, 0
	_, err = r.write(r.asSelf(), h, nil)
	return err
}
