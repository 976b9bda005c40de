# Fuzzing

`scripts/fuzz.sh` runs four libFuzzer targets under AddressSanitizer and UndefinedBehaviorSanitizer. It uses Clang 19, because Clang 14 cannot
compile the range views of libstdc++ 12.

| Target | Check | CPU time | Inputs | Faults found and fixed |
| --- | --- | --- | --- | --- |
| reader | What is read prints and reads back equal. | 60 min | 2.6 million | A symbol that starts with a typographic quote was written without bars. |
| value | What is accepted survives collection, printing and another send. | 60 min | 33 million | An environment's bindings were not validated, and a later send wrote through them. |
| verifier | What is accepted runs in the interpreter, with collections. | 60 min | 16 million | None. |
| frame | Simulated nodes with every protocol service survive any packet or frame. | 73 min, the last 21 after every fix | 0.9 million | A malformed task context left an attempt with no processes. An acknowledgement inside a frame made the sender parse its own buffer from there. An echoed timestamp from the future overflowed the failure detector. |

Two frame failures were faults of the target. It first sent malformed frames through the sender's endpoint, which parses its own retained frames.
And its mock scheduler claimed to hold every link for ever, so broken links multiplied.

The reader target is slow once it finds exact numbers with large exponents. The verifier target does not run the native tier.
