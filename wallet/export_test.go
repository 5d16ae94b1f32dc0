package wallet

// SyncDir lets a test make the last step of a save fail.
var SyncDir = &syncDir
