# One late datagram delayed the report of a blocked connection to 20 s

- **Found by:** A model tester.
- **Symptom:** With TCP blocked on an idle link, 1.6 s without UDP, a pause of 1.8 s or a round trip of 280 ms delayed the report by 15 s.
- **Cause:** One datagram that was unanswered at the next tick marked the link as congested until TCP answered.
- **Fix:** A datagram is late only relative to the channel's shortest round trip, of at most 400 ms. The longer timeout applies while one was late in the last second, and lasts only after 11 late ones, which a tolerated pause cannot cause. A bound of 5 s on every link was rejected: TCP backs off for longer on a saturated link, which must not be reported. Clearing the mark at any prompt answer was rejected too, since TCP may still back off when the queue has emptied.
- **Cost:** A blocked connection on a link that really is congested is still reported only after 21 s.
- **Tests:** `EndpointTest.ShortPauseDoesNotDelayTheReportOfABlockedConnection`, and the case `short_udp_loss_delays_report_of_blocked_tcp`.
