# 752. Long blame kept leaders from their preferred site for hours

Mended. 2027-01-08. It was never released, and no answer was wrong.

## How it showed

In a review. A group whose leaders were blamed for 100 s did not return to its preferred site in the minute after that.

## Cause

The time for which that site must be well doubles with each return to it. Since 66b5cc26, any planned change that ended there counted as a return. A lead that goes round passes there
every 12 to 25 s, so five minutes of that would ask for over ten hours. Spread groups would have stayed at one site for so long, and shared its link.

## Fix

A change counts only if the leader that hands over has not lately failed or been blamed. `TestThePreferredSiteLeadsAgainSoonAfterLongBlame` fails without that.
