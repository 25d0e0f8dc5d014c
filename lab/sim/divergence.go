package sim

// This file checks the fourth promise: a statement that diverges from the device's history is flagged at once.
