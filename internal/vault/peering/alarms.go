package peering

// Alarms raises and ends one device's alarms.
type Alarms struct{ *shared }
