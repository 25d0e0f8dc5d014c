// Package storetest helps tests put a device's folder in the states that real ones get into.
package storetest
