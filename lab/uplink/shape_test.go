package uplink

import (
	"encoding/binary"
	"testing"
	"time"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func packet(protocol byte, from, to uint16, flags byte, size int) []byte {
	ip := make([]byte, size)
	ip[0], ip[9], ip[33] = 0x45, protocol, flags
	binary.BigEndian.PutUint16(ip[20:], from)
	binary.BigEndian.PutUint16(ip[22:], to)
	return ip
}

func TestPacketsArePacedUntilTheBufferIsFull(t *testing.T) {
	s := newShaper(1)
	s.Shape = Shape{RoundTrip: 150 * time.Millisecond, Kbit: 1000}
	for i := range 100 {
		at, ok := s.admit(noon, Up, packet(protocolUDP, 1, 2, 0, 1250))
		if ok != (i <= 50) || ok && at.Sub(noon) != 75*time.Millisecond+time.Duration(i+1)*10*time.Millisecond {
			t.Fatalf("packet %d: passed %v, after %v", i, ok, at.Sub(noon))
		}
	}
	if got := Packets(s.carried).Bytes(Up); got != 51*1250 {
		t.Errorf("counted %d bytes", got)
	}
}

func TestAForgottenConnectionStaysDead(t *testing.T) {
	s := newShaper(1)
	passes := func(way Way, protocol, flags byte) bool {
		ports := [2]uint16{1, 2}
		_, ok := s.admit(noon, way, packet(protocol, ports[way], ports[1-way], flags, 40))
		return ok
	}
	if passes(Down, protocolTCP, flagSYN) || !passes(Up, protocolTCP, flagSYN) || !passes(Down, protocolTCP, 0) {
		t.Fatal("only the phone should open a connection")
	}
	clear(s.mapped)
	if passes(Up, protocolTCP, 0) || passes(Down, protocolUDP, 0) || !passes(Up, protocolUDP, 0) || !passes(Down, protocolUDP, 0) {
		t.Error("after the NAT forgot, only UDP should come back, once the phone has sent")
	}
}

func TestTheRadioStaysOnForItsTail(t *testing.T) {
	ps := Packets{{At: noon}, {At: noon.Add(4 * time.Second)}, {At: noon.Add(time.Minute)}}
	if wakes, on := ps.Radio(10 * time.Second); wakes != 2 || on != 24*time.Second {
		t.Errorf("%d wakes, on for %v", wakes, on)
	}
}
