# Where the time goes

## The question

At full size, which phase of a desk VaR takes the time, in each layout, and what breaks first beyond that load? One host cannot
answer it: it has no 3 ms round trips, no separate kernels or clocks, no packet loss, and no room for 150 machines' cores.
The smallest clusters that do are the two layouts themselves, with the clients on four more machines.
