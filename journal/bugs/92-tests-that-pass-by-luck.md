# 92. Tests that pass by their seed, a promise of memory, and open bugs that CI never ran

Mended. 2027-01-05.
