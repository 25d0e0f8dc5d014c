package desktop

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/godbus/dbus/v5"

	"keystead.example/keystead/internal/host/sleep"
)

// screensavers are the interfaces that send ActiveChanged on the session's bus. KDE uses the first.
var screensavers = []string{
	"org.freedesktop.ScreenSaver", "org.gnome.ScreenSaver", "org.cinnamon.ScreenSaver", "org.mate.ScreenSaver", "org.xfce.ScreenSaver",
}

const (
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"
	logindSession = logind + ".Session"
	properties    = "org.freedesktop.DBus.Properties"

	// logindPatience keeps a logind that hangs from holding up the next signal.
	logindPatience = 2 * time.Second
)

// WhenAway calls lock each time that the screen locks, the owner logs out of his desktop, or the machine is about to sleep, until ctx ends. Sleep waits for it.
// It does nothing outside a session that has a bus, as on a server. journal/unlocking.md has the reasons.
func WhenAway(ctx context.Context, log *slog.Logger, lock func()) {
	address := os.Getenv("DBUS_SESSION_BUS_ADDRESS") // The library would start a bus if there were none.
	if address == "" {
		return
	}
	var watches sync.WaitGroup
	keep := func(what string, watch func() error) {
		watches.Go(func() {
			for warned := false; ctx.Err() == nil; _ = sleep.For(ctx, retryPause) {
				if err := watch(); ctx.Err() == nil && !warned {
					log.Warn("cannot lock "+what+" until a bus answers", "error", err)
					warned = true
				}
			}
		})
	}
	keep("with the screen", func() error { return watchScreensavers(ctx, address, log, lock) })
	keep("on sleep", func() error { return watchLogind(ctx, log, lock) })
	watches.Wait()
}

var errBusGone = errors.New("the bus has closed")

// subscribe returns the signals that fit any of some rules, in order. The channel closes with the connection.
func subscribe(conn *dbus.Conn, rules ...[]dbus.MatchOption) (<-chan *dbus.Signal, error) {
	signals := make(chan *dbus.Signal)
	conn.Signal(signals)
	for _, rule := range rules {
		if err := conn.AddMatchSignal(rule...); err != nil {
			return nil, err
		}
	}
	return signals, nil
}

func connectOptions(ctx context.Context) []dbus.ConnOption {
	return []dbus.ConnOption{dbus.WithContext(ctx), dbus.WithSignalHandler(dbus.NewSequentialSignalHandler())}
}

func isTrue(s *dbus.Signal) bool { return len(s.Body) == 1 && s.Body[0] == true }

func watchScreensavers(ctx context.Context, address string, log *slog.Logger, lock func()) error {
	conn, err := dbus.Connect(address, connectOptions(ctx)...)
	if err != nil {
		return err
	}
	defer conn.Close()
	signals, err := subscribe(conn, []dbus.MatchOption{dbus.WithMatchMember("ActiveChanged")})
	if err != nil {
		return err
	}
	log.Info("will lock with the screen")
	for s := range signals {
		if slices.Contains(screensavers, strings.TrimSuffix(s.Name, ".ActiveChanged")) && isTrue(s) {
			lock()
		}
	}
	if ctx.Err() == nil { // The session has ended.
		lock()
	}
	return errBusGone
}

func watchLogind(ctx context.Context, log *slog.Logger, lock func()) error {
	conn, err := dbus.ConnectSystemBus(connectOptions(ctx)...)
	if err != nil {
		return err
	}
	defer conn.Close()
	from := dbus.WithMatchSender(logind)
	signals, err := subscribe(conn,
		[]dbus.MatchOption{from, dbus.WithMatchInterface(logindManager)},
		[]dbus.MatchOption{from, dbus.WithMatchInterface(logindSession), dbus.WithMatchMember("Lock")},
		[]dbus.MatchOption{from, dbus.WithMatchInterface(properties), dbus.WithMatchArg(0, logindSession)})
	if err != nil {
		return err
	}
	l := logindClient{ctx: ctx, conn: conn, desktops: map[dbus.ObjectPath]bool{}}
	defer l.allowSleep()
	l.listDesktops()
	log.Info("will lock on sleep", "first", l.delaySleep() == nil)
	for s := range signals {
		switch sleeps := s.Name == logindManager+".PrepareForSleep"; {
		case !l.sent(s):
		case sleeps && isTrue(s):
			lock()
			l.allowSleep()
		case sleeps:
			_ = l.delaySleep() // Without it, the lock may have to wait until the machine wakes.
		case locksSession(s) && !l.isAnotherUsers(s.Path):
			lock()
		case l.endsDesktop(s):
			lock()
		}
	}
	return errBusGone
}

// locksSession knows both an order to lock a session's screen, and a desktop's word that it has.
func locksSession(s *dbus.Signal) bool {
	var of string
	var changed map[string]dbus.Variant
	var invalidated []string
	return s.Name == logindSession+".Lock" || dbus.Store(s.Body, &of, &changed, &invalidated) == nil && changed["LockedHint"].Value() == true
}

// logindClient asks logind, and holds its inhibitor.
type logindClient struct {
	ctx       context.Context
	conn      *dbus.Conn
	inhibitor *os.File // Sleep waits, for some seconds at most, until it is closed.
	// desktops are this user's graphical sessions. One that has ended can no longer be asked whose it was.
	desktops map[dbus.ObjectPath]bool
}

func (l *logindClient) call(on dbus.BusObject, method string, result any, args ...any) error {
	ctx, cancel := context.WithTimeout(l.ctx, logindPatience)
	defer cancel()
	return on.CallWithContext(ctx, method, dbus.FlagNoAutoStart, args...).Store(result)
}

// sent reports whether a signal is logind's. Any user can address one to this connection, whatever it has subscribed to.
func (l *logindClient) sent(s *dbus.Signal) bool {
	var owner string
	return l.call(l.conn.BusObject(), "org.freedesktop.DBus.GetNameOwner", &owner, logind) == nil && owner == s.Sender
}

// isAnotherUsers is false in doubt. A service belongs to no session, so each of its user's counts.
func (l *logindClient) isAnotherUsers(session dbus.ObjectPath) bool {
	var user struct {
		ID   uint32
		Path dbus.ObjectPath
	}
	return l.call(l.conn.Object(logind, session), properties+".Get", &user, logindSession, "User") == nil && int64(user.ID) != int64(os.Getuid())
}

// text returns a session's property, or "" if logind does not tell.
func (l *logindClient) text(session dbus.ObjectPath, property string) (value string) {
	_ = l.call(l.conn.Object(logind, session), properties+".Get", &value, logindSession, property)
	return value
}

func (l *logindClient) listDesktops() {
	var sessions []struct {
		ID         string
		UID        uint32
		User, Seat string
		Path       dbus.ObjectPath
	}
	_ = l.call(l.conn.Object(logind, logindPath), logindManager+".ListSessions", &sessions) // With no logind there are none.
	for _, s := range sessions {
		l.noteDesktop(s.Path)
	}
}

// noteDesktop passes over other sessions, since the end of a timer's job or of a login by SSH is no reason to lock.
func (l *logindClient) noteDesktop(session dbus.ObjectPath) {
	if slices.Contains([]string{"x11", "wayland", "mir"}, l.text(session, "Type")) && l.text(session, "State") != "closing" && !l.isAnotherUsers(session) {
		l.desktops[session] = true
	}
}

// endsDesktop follows the sessions, and reports whether a signal says that the owner has logged out of a desktop. The session's
// bus may outlive that, and so may the session, as closing, while any of its programs runs.
func (l *logindClient) endsDesktop(s *dbus.Signal) bool {
	session := s.Path
	if strings.HasPrefix(s.Name, logindManager+".") {
		var id string
		if !strings.HasPrefix(s.Name, logindManager+".Session") || dbus.Store(s.Body, &id, &session) != nil {
			return false
		}
	}
	if !l.desktops[session] {
		l.noteDesktop(session) // It is new, or its type may have changed.
		return false
	}
	ended := s.Name == logindManager+".SessionRemoved" || l.text(session, "State") == "closing"
	if ended {
		delete(l.desktops, session)
	}
	return ended
}

func (l *logindClient) delaySleep() error {
	l.allowSleep()
	var fd dbus.UnixFD
	err := l.call(l.conn.Object(logind, logindPath), logindManager+".Inhibit", &fd, "sleep", "Keystead", "to lock the vault", "delay")
	if err == nil {
		l.inhibitor = os.NewFile(uintptr(fd), "inhibitor")
	}
	return err
}

func (l *logindClient) allowSleep() {
	if l.inhibitor != nil {
		_ = l.inhibitor.Close()
		l.inhibitor = nil
	}
}
