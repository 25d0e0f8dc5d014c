package driver

import "time"

// Now returns the time by the device's clock.
func (d *Driver) Now() time.Time { return d.options.Now() }
