#pragma once

#include "base/backoff.h"

namespace alate {

/// Timeouts and retry delays of the protocols. A service reads them from Endpoint::get_timing(), so
/// a test can replace them. None is part of the wire format, and nodes may differ in them.
struct Timing {
  using Milliseconds = std::chrono::milliseconds;

  /// Between a joining node's attempts to reach its seeds.
  BackoffRange join_retry{Milliseconds(100), Milliseconds(1000)};
  /// After the join, between the attempts to reach the seeds at which no live member listens.
  Duration merge_retry_delay = Milliseconds(3000);
  /// Between a server's comparisons of its member table with a neighbor's, while nothing changes.
  BackoffRange anti_entropy{Milliseconds(1000), Milliseconds(30'000)};

  /// Between the checks that a job still needs the references that a node holds for it.
  BackoffRange job_reference_check{Milliseconds(1000), Milliseconds(60'000)};
  /// For a runner's reply to a query, beyond the time for which the query asks it to wait.
  Duration job_query_timeout = Milliseconds(1000);
  /// A runner that is paused for less than this is not reported as down either.
  Duration job_cancellation_timeout = Milliseconds(3000);
  /// A node or a file system that hangs delays the end of a job by at most this time.
  Duration job_file_check_timeout = Milliseconds(5000);
  /// Before a run's first checkpoint, and between the starts of two, unless they are slow.
  Duration job_checkpoint_interval = Milliseconds(5000);
  /// A run that can read no replica of its checkpoint for this long starts from the beginning.
  Duration job_checkpoint_read_timeout = Milliseconds(15'000);
  /// How long a drain waits for a job to begin a map, and for a checkpoint that it is taking.
  Duration drain_map_timeout = Milliseconds(1000);
  Duration drain_checkpoint_timeout = Milliseconds(15'000);

  /// Between the requests of an ephemeral executor for work.
  BackoffRange steal_retry{Milliseconds(10), Milliseconds(250)};

  /// Between a stream's attempts to reach the owner of a shard.
  BackoffRange service_retry{Milliseconds(10), Milliseconds(250)};
  /// The requests to a shard fail once every attempt has failed for this long.
  Duration service_outage_timeout = Milliseconds(30'000);
  /// A service's transaction or file is repeated unless it has failed for this long.
  Duration service_retry_duration = Milliseconds(900);
  /// A shard may forget a stream that has been idle for this long.
  Duration service_stream_lifetime = Milliseconds(600'000);
  /// Shards move to their preferred owners once the servers have been unchanged for this long.
  Duration shard_move_delay = Milliseconds(10'000);

  /// A paused sender of blobs must not delay the writes of other nodes to a full share for longer.
  Duration pin_release_timeout = Milliseconds(2000);
  /// A node that takes longer to answer is left out of a profile.
  Duration profile_reply_timeout = Milliseconds(1000);
};

}  // namespace alate
