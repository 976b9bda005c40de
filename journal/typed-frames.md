# Typed frames, golden samples, request timeouts

## Problem

Every frame had a hand-written encoder and a separate decoder, often in two files. The wire version was pinned by a hash of all frames of
150 simulated runs, so any change of timing needed a new version; it reached 12 in three releases. The requests of `src/node` were not pinned
at all, since the simulator does not run them. There were six copies of `min(2 * delay, max)`, and each request with a timeout had its own
timer and a call-once wrapper.

## The codec

| Option | Result |
| --- | --- |
| Boost.Describe | Not tried. The macro lists the fields a second time, and a field that it omits is silently not sent. |
| Boost.PFR | Chosen. Parsing `frame_codec.h` takes 0.47 to 0.51 s, against 0.45 to 0.49 s for `wire_format.h` with the same standard headers. |
| `std::variant` for the frames of a service | Not tried. Sending would copy the frame into the variant. A list of types gives the index and the dispatch. |
| A varint for every integer | Rejected. `NodeId` is an alias of `uint64_t` and random, so it would take 10 bytes. `Varint` is explicit. |

`request_service.h` only declares `encode_frame` and `decode_frame`, so a change of the codec does not rebuild all of its users.

Most frames kept their bytes, which let the old hash test verify the first step before it was deleted: of 149 kinds, only those of the job
service (which gained a type byte) and bounces (which contain stream offsets) changed. For the second step (routing, proxies, transfer,
catalog, storage), the event counts of each of 300 seeds were equal before and after. My first comparison of that step showed differences
of up to 0.8%; its two builds had different bases. Forty seeds took 2.64, 2.63 and 2.64 s of CPU before it, and 2.68, 2.68 and 2.57 s after.

Larger now: revisions in catalog frames and the counters of usage reports are 8 bytes and not varints, because the structs of the catalog's
interface are used directly. Four services gained a type byte. Signal headers, packet headers and task frames kept their hand-written code.

Decoding is stricter: it refuses trailing bytes, a bool above 1 and unknown types, which several services took for their last type. A
failed catalog result used to omit its other fields, so the session now clears them. A malformed reply fails its request before the
`DecodeError` ends the epoch; before, the callback threw halfway.

The guess that `src` would shrink was wrong: it grew by about 580 lines, of which about 400 are the codec, typed requests, `Timing` and
`Backoff`. A struct with a comment is as long as the pair of functions that it replaces.

## Samples

- Generating a sample from its type needs no table, but cannot see two fields of one type being exchanged. Samples are written by hand with
  named fields, so an exchange fails to compile or changes the bytes. Exchanging two bools that have one value in the sample is not seen.
- Recording a simulated frame as the sample ties it to nothing, so a sample is a typed value, and its type is the layout. For frames that are
  encoded by hand the type is a tuple. Each simulated frame must decode and encode to itself with the layout of its kind.
- A frame of a `ServiceFrames` without a sample does not compile. A request without one is found only if the simulator sends it.
- Not pinned, as before: the bytes that `src/node` puts into opaque fields (operation batches, process snapshots, task contexts).

## The version check

It used to forbid any commit that rewrote a golden file, so each change between releases took a version. The repository has no tags, and
a commit id cannot be written in its own commit. So a list has a checksum for each release. A release cannot forget its line: the check fails
if the project's version is not listed, or if the changelog has no Unreleased section and the current checksum is not listed.

## Timeouts

A timeout completes the callback, but the peer stays watched until it replies or the epoch ends. That is what the hand-written timers did,
and without the watch nothing would detect the failure of a peer whose requests all time out in under 3.5 s. Job queries, the check of a job's
files, profiles and the release of pins use it. Two timers remain: the replica verifier acts on a late reply, and a chunk read reports a
timeout and a failed node differently.

`Timing` is passed by pointer in `EndpointOptions` and only declared in `endpoint.h`, so a new field rebuilds only its readers. The simulator
does not randomize it yet, since that would change every seed. The router's count of skipped spins also doubles, but is not a delay.
