# 751. Two wrong clocks could name the site at which groups meet

Mended. 2027-01-08. No answer was wrong, and we saw no promise broken.

A blamed leader chose its successor by the upper median of its four followers' clocks. So two clocks that were ahead decided for the three sound sites, while the two faulty ones went by the true time.
In 34 simulated runs with such clocks, running or stopped, the longest wait was 8.1 s.

It now goes by the time that three sites have reached, its own included, which is the rule for log time too. Leaders that hear the same sites agree on that.
`TestTwoWrongClocksDoNotNameTheSiteAtWhichGroupsMeet` holds it.
