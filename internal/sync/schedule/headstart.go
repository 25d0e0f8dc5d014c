package schedule

import "keystead.example/keystead/internal/proto/format"

// HeadStart returns what a sponsor may send right behind its welcome, or nil. The newcomer gives each envelope to Unbundle.
// Over a narrow link nothing is sent unasked, since it could not be called back.
func (s *Scheduler) HeadStart(id format.DeviceID, least, most int) [][]byte {
	if s.links.Narrow() {
		return nil
	}
	return s.x.HeadStart(id, least, most)
}

// PauseFetching keeps a newcomer from asking for what is on its way in a head start.
func (s *Scheduler) PauseFetching(paused bool) { s.downloads.Paused = paused }
