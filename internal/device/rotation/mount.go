package rotation

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// checkMounted refuses a folder under a mount point that has no disk now, as far as the system lists those. A marker
// there would lie on the disk that the backups are to outlast.
func checkMounted(dir string) error {
	meant, _ := os.ReadFile("/etc/fstab")
	mounted, err := os.ReadFile("/proc/self/mounts")
	if point := unmountedAbove(dir, string(meant), string(mounted)); err == nil && point != "" {
		return fmt.Errorf("no disk is mounted at %s; mount it first", point)
	}
	return nil
}

// unmountedAbove returns the mount point that has dir under it, and is in one table of mounts but not in the other. It returns "" for none.
func unmountedAbove(dir, meant, mounted string) string {
	present, dir := mountPoints(mounted), resolved(dir)
	for _, point := range mountPoints(meant) {
		if point = resolved(point); strings.HasPrefix(dir+"/", point+"/") && !slices.Contains(present, point) {
			return point
		}
	}
	return ""
}

// mountPoints reads a table in the format of fstab(5).
func mountPoints(table string) (points []string) {
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(unescape.Replace(fields[1])))
		}
	}
	return points
}

// resolved follows the links in as much of a path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	if above := filepath.Dir(path); above != path {
		return filepath.Join(resolved(above), filepath.Base(path))
	}
	return path
}
