package ops

// Doubts lists what the device knows that it lacks.
var Doubts = query("doubts", WorksLocked, (*vault).Doubts)
