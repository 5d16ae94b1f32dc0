# 88. Fresh seeds of the simulator fail now and then

Partly mended. 2027-01-05.
