# Build time and link-time optimization

`make demo` is a new user's first command, so the clean build matters on two cores. All figures are from a shared 32-core machine
at a load of 30 to 60.

| Change | Result |
| --- | --- |
| Compile fmt's out-of-line part once, in place of header-only mode | Two sample files: 7.0 and 7.4 s to 2.7 and 3.5 s |
| A precompiled header of the standard, Boost and fmt headers | The same files: 1.6 s each; a file without fmt 2.7 to 2.6 s. The whole executable takes 10.4 CPU-minutes. |
| Unity builds | Not tried: files reuse names in anonymous namespaces. |

The precompiled header is used only without a compiler cache, whose hits it prevents.

## Link-time optimization: rejected

The guess was 15 to 25% on messaging, which crosses many files. The first attempt had not finished linking after 11 minutes. With
the `flatten` attributes of the hot paths removed it built in under two minutes, so they were inlining across the whole program.
Three alternating runs, in millions per second:

| Benchmark | Default build | Link-time optimization, no `flatten` |
| --- | --- | --- |
| Ping-pong | 7.9, 9.5, 9.7 | 7.7, 7.1, 9.6 |
| Ring | 9.1, 9.4, 13.6 | 12.2, 12.9, 12.4 |
| Spawn, reply, exit | 3.6, 2.7, 3.8 | 3.6, 3.0, 2.9 |
| Cross-node messages per CPU-second | 1.52, 1.42, 1.39 | 1.42, 1.35, 1.34 |

No gain is outside the noise. Profile-guided optimization was not tried.
