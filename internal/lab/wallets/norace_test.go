//go:build !race

package wallets

const raceDetector = false
