package ed25519x8

var CurveD = curveD
