# A put or a drop failed in the simulator although its caller had a quorum

- **Found by:** the simulator at c4ceea28, in 1 of 2,900 seeds: `simulator 794 1`. Not reproduced on real nodes.
- **Status:** Open and not traced. The seed passed before that commit, which changes no dataset code, but whose extra frames change the schedule.
