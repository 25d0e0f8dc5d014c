// Go's own script, which defines the class Go.
export {};
