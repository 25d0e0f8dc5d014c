package kv

// ApartSize is the size from which a store keeps a value in pages that hold no other.
const ApartSize = 16 << 10
