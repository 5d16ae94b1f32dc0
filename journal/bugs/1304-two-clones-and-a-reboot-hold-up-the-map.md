# 1304. A simulated move never ends after two clones and a reboot

Open. 2027-01-09.

## How it shows

One of the first 200 fresh seeds at level 2 failed: `kestrel-lab sim --level 2 --seed 83198001145354`, whose job did not end within a minute. No answer was wrong.

## Likely cause

Clones of two of the map's replicas took their originals' votes. They were switched off at the instant at which a third replica rebooted, with its anchor in memory.
That leaves two proven voters and a site with none, so the group must wait. The simulator probably should not demand progress there. That is read from the trace, and nothing has been changed.
