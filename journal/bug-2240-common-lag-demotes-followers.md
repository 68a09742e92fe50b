# Bug 2240: a lag that all followers have demotes them

**Seen.** On 400 hosts, the initial joins of `torvane.toml` made most replicas lag. In two runs, 7 and 21 followers were demoted as lagging, most of them right after a reformation.
They were among the best hosts, and their failure counts then kept them from being chosen again.

**Cause.** A feeder excuses a lag while an eighth of the other daemons lag too, but it tested that anew at each token visit. The cluster's load is unknown in the first rotation of an epoch, and it omits every follower whose report is late. One such visit demoted them all.

**Fix.** The excuse lasts for 1 s, as it does for a leaf. `lag_of_all_followers_demotes_none_after_a_late_report_or_a_reformation` demoted all 9 followers without it.

**Wrong guess:** that idle paths caused those demotions. The joins use only the feeds and the streams, which are never idle.

**A second cause,** which that test found once a change of timing made a leaf the crashed member's successor: the member's followers were all assigned to the successor, whose log began after their next entry. They now prefer a member that was a replica before their stall.
