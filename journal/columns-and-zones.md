# Columns follow the failure domains

## Problem

Clouds charge for the bytes between zones. The holders alternate between the domains, and a holder's column was its index in a group of 5. With 3 zones, each column thus had replicas of all three, and two thirds of the pushes left their zone.

## Options

| Option | Result |
| --- | --- |
| Each recipient's pusher is a holder in its own zone, in groups of 5 | Not built. The only holder of one zone would push twice as much as the others. Links would also carry data in one direction, and so need separate acknowledgements |
| Groups of 6 | Not built. It changes the sets of holders of every cluster |
| The column is the index modulo 6, and the extra replica pushes the one that its group lacks | Aligned only up to the first irregularity. With 7 and 5 followers in two zones, most columns were mixed again |
| **The same, but each domain numbers its own columns** | Chosen |

It applies where the number of domains divides `commit_copies` or one more, and no domain has a quarter more holders than the mean. Otherwise a few columns would have most of the recipients.
Without labels, the columns are contiguous parts of the address order, as before.

## Result

`load --preset cloud --few-groups --rate 60000`, with 3 zones, measured with the third option: the traffic between zones fell from 6,349 to 4,524 Mbit/s. The agreed p99 went from 15.5 to 15.2 ms.

Four of a batch's five backups still cross a zone, about 1,500 Mbit/s. A chain through one backup in each zone would halve that, for one more hop. With the chosen option and the other changes of the data path, among them feeders in the follower's zone, the total is 2,691 Mbit/s.
