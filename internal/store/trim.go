package store

// Trim gives back the memory in which the file is mapped, by opening it again.
func (s *Store) Trim() error {
	if s.name != fileName {
		return nil
	}
	if err := s.Close(); err != nil {
		return err
	}
	return s.open(fileName)
}
