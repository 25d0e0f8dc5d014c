package sim

// A removal's cut is what its signer had, and only an agreed checkpoint or a recovery extends it. This file checks both
// against what was really on the signer's disk.
